//go:build unix

package gitrepo

import (
	"io/fs"
	"syscall"
	"time"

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

// getChangeTime returns the time in microseconds at which path's inode last changed, which no program
// can set. It returns 0 if that is unknown, or is a whole second and so may equal that of a copy.
func getChangeTime(path string) int64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || status.Ctim.Nsec == 0 {
		return 0
	}
	return status.Ctim.Nano() / int64(time.Microsecond)
}

// ErrCrossDevice is the error of a rename to another file system.
const ErrCrossDevice = syscall.EXDEV
