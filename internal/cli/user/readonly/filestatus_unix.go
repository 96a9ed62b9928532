//go:build unix

package readonly

import (
	"time"

	"golang.org/x/sys/unix"
)

// readFileStatus returns false unless filePath is a regular file.
func readFileStatus(filePath string) (fileStatus, bool) {
	var status unix.Stat_t
	if unix.Lstat(filePath, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return fileStatus{}, false
	}
	return fileStatus{
		size: status.Size, inode: status.Ino, isWritable: status.Mode&unix.S_IWUSR != 0,
		modifiedAt: time.Unix(status.Mtim.Unix()), changedAt: time.Unix(status.Ctim.Unix()),
	}, true
}
