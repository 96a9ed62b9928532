package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback does not wait for the writes, so it leaves their errors to the file's next sync.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}

// AdvanceWriteback waits for the writes to file that the last call has started, and starts those of the bytes since.
// It makes nothing durable, but keeps a large file from reaching the device at once, ahead of other files' syncs.
func AdvanceWriteback(file *os.File) error {
	// The wait consumes a write's error, which the file's next sync would then not report.
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, unix.ENOSYS) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
