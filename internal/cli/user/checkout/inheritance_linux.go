package checkout

import (
	"os"

	"golang.org/x/sys/unix"
)

// readInheritance returns the zero value if directory cannot be examined.
func readInheritance(directory string) inheritance {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil {
		return inheritance{}
	}
	result := inheritance{groupID: os.Getegid()}
	if status.Mode&unix.S_ISGID != 0 {
		result.groupID = int(status.Gid)
	}
	const attribute = "system.posix_acl_default"
	if size, err := unix.Getxattr(directory, attribute, nil); err == nil {
		value := make([]byte, size)
		_, _ = unix.Getxattr(directory, attribute, value) // After a failure, value differs from every valid ACL.
		result.defaultACL = string(value)
	}
	return result
}
