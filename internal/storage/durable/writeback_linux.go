package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback does not wait for the writes, so it leaves their errors to the file's next sync.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
