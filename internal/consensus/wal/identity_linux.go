package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileIdentity combines the inode number and the birth time of file, or returns 0 if they are unknown.
// A copy of the file has another identity. A rename, a change of attributes or a new device number keeps it.
func getFileIdentity(file vfs.File) uint64 {
	const mask = unix.STATX_INO | unix.STATX_BTIME
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, mask, &status) != nil {
		return 0
	}
	return status.Ino<<32 ^ uint64(status.Btime.Sec*1e9+int64(status.Btime.Nsec))
}
