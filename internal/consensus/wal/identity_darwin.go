package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileIdentity combines the inode number and the birth time of file, or returns 0 if they are unknown.
// A copy can keep the birth time, but APFS never reuses an inode number.
func getFileIdentity(file vfs.File) uint64 {
	var status unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &status) != nil {
		return 0
	}
	return status.Ino<<32 ^ uint64(status.Btim.Nano())
}
