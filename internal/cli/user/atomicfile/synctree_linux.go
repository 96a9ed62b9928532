package atomicfile

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const syncOpenFlag = os.O_RDONLY

// syncBatch syncs the file system of paths once. That also waits for the writes of other programs, so it only pays for many files.
func syncBatch(paths []string) error {
	return syncPath(filepath.Dir(paths[0]), func(directory *os.File) error {
		return os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd())))
	})
}
