package filekey

import "path"

// unitySidecarSuffix is the one suffix that also follows a name without an extension, such as a directory's.
const unitySidecarSuffix = ".meta"

// GetSidecarOwner returns the key of the file that key would be a sidecar of: key without its last extension, as in
// "tree.png.meta". The owner need not exist. "tree.png" is no sidecar of "tree".
func GetSidecarOwner(key Key) (owner Key, isSidecar bool) {
	name := path.Base(string(key))
	suffix := path.Ext(name)
	ownerName := name[:len(name)-len(suffix)]
	hasExtension := len(path.Ext(ownerName)) > 1 && path.Ext(ownerName) != ownerName
	if len(suffix) < 2 || ownerName == "" || (!hasExtension && suffix != unitySidecarSuffix) {
		return "", false
	}
	return key[:len(key)-len(suffix)], true
}
