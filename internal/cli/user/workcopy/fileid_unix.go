//go:build unix

package workcopy

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// getFileID returns the inode number of path. The device number is left out,
// because it changes between mounts.
func getFileID(path string) (uint64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return status.Ino, nil
}
