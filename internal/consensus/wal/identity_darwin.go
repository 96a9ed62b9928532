package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getFileStatus combines the inode number and the birth time of file into its identity. A copy can keep
// the birth time, but APFS never reuses an inode number.
func getFileStatus(file vfs.File) fileStatus {
	var status unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &status) != nil {
		return fileStatus{}
	}
	return fileStatus{
		identity: status.Ino<<32 ^ uint64(status.Btim.Nano()), changedAt: status.Ctim.Nano(), ownerID: status.Uid,
	}
}
