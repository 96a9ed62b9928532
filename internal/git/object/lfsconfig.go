package object

import "strings"

// LFSConfigName is the file in a repository's root from which Git LFS reads shared settings.
const LFSConfigName = ".lfsconfig"

// ListLFSEndpointKeys returns the keys in the content of LFSConfigName that make Git LFS
// use another server than the remote's. It omits the values, which can contain passwords.
func ListLFSEndpointKeys(content []byte) (keys []string) {
	for setting := range parseConfig(content) {
		if setting.isLFSEndpoint() && setting.value != "" {
			keys = append(keys, setting.section+"."+setting.key)
		}
	}
	return keys
}

// ListLFSEndpointURLs returns the values of such keys that apply to the remote called remoteName.
func ListLFSEndpointURLs(content []byte, remoteName string) (urls []string) {
	for setting := range parseConfig(content) {
		if setting.isLFSEndpoint() && (setting.section == "lfs" || setting.section == "remote."+remoteName) {
			urls = append(urls, setting.value)
		}
	}
	return urls
}

func (s configSetting) isLFSEndpoint() bool {
	return (s.section == "lfs" && (s.key == "url" || s.key == "pushurl")) ||
		(strings.HasPrefix(s.section, "remote.") && (s.key == "lfsurl" || s.key == "lfspushurl"))
}
