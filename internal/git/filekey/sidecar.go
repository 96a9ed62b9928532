package filekey

import (
	"path"
	"slices"
)

// unitySidecarSuffix is the one suffix that also follows a name without an extension, such as a directory's.
const unitySidecarSuffix = ".meta"

// SidecarSuffixes follow the path of an owner in the paths of its sidecars. Callers must not modify the array.
var SidecarSuffixes = [...]string{unitySidecarSuffix, ".uid", ".import"}

// GetSidecarOwner returns the key of the file or directory that key is a sidecar of: "tree.png" for "tree.png.meta".
// It examines only the name, so the owner need not exist. A sidecar has no sidecars, so a group has one level.
func GetSidecarOwner(key Key) (owner Key, isSidecar bool) {
	suffix := path.Ext(string(key))
	if !slices.Contains(SidecarSuffixes[:], suffix) {
		return "", false
	}
	owner = key[:len(key)-len(suffix)]
	_, ownerName := path.Split(string(owner))
	extension := path.Ext(ownerName)
	hasExtension := len(extension) > 1 && extension != ownerName
	if ownerName == "" || slices.Contains(SidecarSuffixes[:], extension) || !hasExtension && suffix != unitySidecarSuffix {
		return "", false
	}
	return owner, true
}

// GetGroupKey returns the key that identifies the group of key: its owner if key is a sidecar, and otherwise key.
func GetGroupKey(key Key) Key {
	if owner, isSidecar := GetSidecarOwner(key); isSidecar {
		return owner
	}
	return key
}

// ListGroupKeys returns GetGroupKey(key), followed by the keys that its sidecars can have. None of them need exist.
func ListGroupKeys(key Key) []Key {
	owner := GetGroupKey(key)
	keys := append(make([]Key, 0, 1+len(SidecarSuffixes)), owner)
	for _, suffix := range SidecarSuffixes {
		sidecar := owner + Key(suffix)
		if _, isSidecar := GetSidecarOwner(sidecar); isSidecar {
			keys = append(keys, sidecar)
		}
	}
	return keys
}

// GetGroupPath is GetGroupKey for a path. The result keeps the spelling of filePath.
func GetGroupPath(filePath string) string {
	if _, isSidecar := GetSidecarOwner(FromPath(filePath)); isSidecar {
		return filePath[:len(filePath)-len(path.Ext(filePath))]
	}
	return filePath
}
