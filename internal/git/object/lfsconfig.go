package object

import "strings"

// LFSConfigName is the file in a repository's root from which Git LFS reads shared settings.
const LFSConfigName = ".lfsconfig"

// UnknownLFSURL stands for an endpoint that the content of LFSConfigName can select without naming it.
const UnknownLFSURL = "unknown"

// ListLFSEndpointKeys returns the keys in the content of LFSConfigName that can make Git LFS
// use another server than the remote's. It omits the values, which can contain passwords.
func ListLFSEndpointKeys(content []byte) (keys []string) {
	for setting := range parseConfig(content) {
		if (setting.isLFSEndpoint() && setting.value != "") || setting.isIndirectLFSEndpoint() {
			keys = append(keys, setting.section+"."+setting.key)
		}
	}
	return keys
}

// ListLFSEndpointURLs returns the values of such keys that apply to the remote called remoteName,
// and UnknownLFSURL for each of the others: Git LFS can select a remote that only this file defines.
func ListLFSEndpointURLs(content []byte, remoteName string) (urls []string) {
	for setting := range parseConfig(content) {
		isOwnSection := setting.section == "lfs" || setting.section == "remote."+remoteName
		switch {
		case setting.isIndirectLFSEndpoint(), setting.isLFSEndpoint() && !isOwnSection:
			urls = append(urls, UnknownLFSURL)
		case setting.isLFSEndpoint():
			urls = append(urls, setting.value)
		}
	}
	return urls
}

func (s configSetting) isLFSEndpoint() bool {
	return (s.section == "lfs" && (s.key == "url" || s.key == "pushurl")) ||
		(strings.HasPrefix(s.section, "remote.") && (s.key == "lfsurl" || s.key == "lfspushurl"))
}

// isIndirectLFSEndpoint reports a setting that includes another file, selects or defines a remote, or reads as another key.
// Git LFS splits the output of "git config --list" at each line feed, and each line at its first equals sign.
func (s configSetting) isIndirectLFSEndpoint() bool {
	if strings.Contains(s.value, "\n") || strings.Contains(s.section, "=") {
		return true
	}
	name, _, _ := strings.Cut(s.section, ".")
	return name == "include" || name == "includeif" || (name == "remote" && !s.isLFSEndpoint())
}
