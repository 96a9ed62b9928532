package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileIdentity combines the inode number and the birth time of file, which a rename keeps and no
// copy tool can reproduce. It returns 0 if the file system does not report them.
func getFileIdentity(file vfs.File) uint64 {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd ||
		unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return 0
	}
	return status.Ino<<32 ^ uint64(status.Btime.Sec*1e9+int64(status.Btime.Nsec))
}
