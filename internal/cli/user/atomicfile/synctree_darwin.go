package atomicfile

import (
	"os"

	"golang.org/x/sys/unix"
)

const syncOpenFlag = os.O_RDONLY

// syncBatch sends paths to the drive with fsync(2), and flushes its cache once. File.Sync would flush it for each file.
func syncBatch(paths []string) error {
	err := syncConcurrently(paths, func(file *os.File) error {
		return os.NewSyscallError("fsync", unix.Fsync(int(file.Fd())))
	})
	if err != nil {
		return err
	}
	return syncPath(paths[0], (*os.File).Sync)
}
