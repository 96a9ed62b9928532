package object

import "strings"

// LFSConfigName is the file in a repository's root from which Git LFS reads shared settings.
const LFSConfigName = ".lfsconfig"

// ListLFSEndpointKeys returns the keys in the content of LFSConfigName that make Git LFS
// use another server than the remote's. It omits the values, which can contain passwords.
func ListLFSEndpointKeys(content []byte) (keys []string) {
	for setting := range parseConfig(content) {
		isGlobal := setting.section == "lfs" && (setting.key == "url" || setting.key == "pushurl")
		isPerRemote := strings.HasPrefix(setting.section, "remote.") &&
			(setting.key == "lfsurl" || setting.key == "lfspushurl")
		if (isGlobal || isPerRemote) && setting.value != "" {
			keys = append(keys, setting.section+"."+setting.key)
		}
	}
	return keys
}
