package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileStatus combines the inode number and the birth time of file into its identity.
func getFileStatus(file vfs.File) fileStatus {
	const mask = unix.STATX_INO | unix.STATX_BTIME | unix.STATX_CTIME | unix.STATX_UID
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, mask, &status) != nil {
		return fileStatus{}
	}
	return fileStatus{
		identity:  status.Ino<<32 ^ uint64(status.Btime.Sec*1e9+int64(status.Btime.Nsec)),
		changedAt: status.Ctime.Sec*1e9 + int64(status.Ctime.Nsec),
		ownerID:   status.Uid,
	}
}
