package gitindex

import (
	"os"
	"sync"

	"causal.example/causal/internal/cli/user/atomicfile"
)

// heldLocks has the lock files that this process owns. The mutex covers each creation, rename and removal of one,
// so RemoveLocksAndExit neither misses a file nor removes another program's.
var heldLocks = struct {
	sync.Mutex
	files map[*os.File]bool
}{files: map[*os.File]bool{}}

func createLockFile(path string) (*os.File, error) {
	heldLocks.Lock()
	defer heldLocks.Unlock()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil {
		heldLocks.files[file] = true
	}
	return file, err
}

func renameLockFile(file *os.File, destination string) error {
	heldLocks.Lock()
	defer heldLocks.Unlock()
	err := atomicfile.Rename(file.Name(), destination)
	if err == nil {
		delete(heldLocks.files, file)
	}
	return err
}

// removeLockFile needs the mutex of heldLocks.
func removeLockFile(file *os.File) {
	_ = file.Close()
	_ = os.Remove(file.Name()) // Git names a lock file that remains.
	delete(heldLocks.files, file)
}

// RemoveLocksAndExit removes each lock file of this process, which leaves its index unchanged, and exits with exitCode.
func RemoveLocksAndExit(exitCode int) {
	heldLocks.Lock()
	for file := range heldLocks.files {
		removeLockFile(file)
	}
	os.Exit(exitCode)
}
