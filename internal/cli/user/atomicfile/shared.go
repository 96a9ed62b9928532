package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// Git gives its directory the mode that core.sharedRepository and the umask select. Each new entry below it copies the mode
// of its parent, so every account that can use the repository can use the client's records, whatever the writer's umask.

// inheritMode gives path those bits of mask that its parent has. A failure is ignored, because some file systems have no modes.
func inheritMode(path string, mask fs.FileMode) {
	if parent, err := os.Stat(filepath.Dir(path)); err == nil {
		_ = os.Chmod(path, parent.Mode()&mask)
	}
}

// CreateDirectory creates path and its absent ancestors, each with the mode of its parent.
func CreateDirectory(path string) error {
	err := os.Mkdir(path, 0o777)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path && CreateDirectory(parent) == nil {
		err = os.Mkdir(path, 0o777)
	}
	if err == nil {
		inheritMode(path, fs.ModePerm|fs.ModeSetgid)
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// NewLock returns the advisory lock at path, whose file has the read and write bits of its parent.
func NewLock(path string) *flock.Flock {
	// Locking reports any failure other than an existing file.
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666); err == nil {
		_ = file.Close()
		inheritMode(path, 0o666)
	}
	return flock.New(path, flock.SetPermissions(0o666))
}
