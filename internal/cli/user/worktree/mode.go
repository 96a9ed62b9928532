package worktree

import (
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
)

const ownerWrite, allWrite, allRead fs.FileMode = 0o200, 0o222, 0o444

// IsReadOnly reports whether info is of a regular file that its owner may not write. On Windows that is the read-only attribute.
func IsReadOnly(info fs.FileInfo) bool { return info.Mode().IsRegular() && info.Mode()&ownerWrite == 0 }

// CanMakeReadOnly reports whether info is of a regular file with a write bit. It excludes a file with a second hard link, whose mode belongs to that path too.
func CanMakeReadOnly(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Mode()&allWrite != 0 && !hasOtherLinks(info)
}

// MakeReadOnly clears the write bits of the file at filePath, if CanMakeReadOnly. It changes the ctime, so Git reads the file again
// unless its entry is refreshed. Another account's file, or one on a file system without modes, stays writable.
func (w Worktree) MakeReadOnly(filePath string) (isChanged bool) {
	info, err := w.Lstat(filePath)
	return err == nil && CanMakeReadOnly(info) && os.Chmod(w.getFilePath(filePath), info.Mode()&^allWrite) == nil
}

// MakeWritable gives the read-only file at filePath, if there is one, the write bit of its owner, and that of each other class that
// may read it and write its directory. The directory's mode stands for the umask and the default ACL, which the file was created under.
func (w Worktree) MakeWritable(filePath string) error {
	info, err := w.Lstat(filePath)
	if err != nil || !IsReadOnly(info) {
		return nil //nolint:nilerr // The caller's next access to the file reports the failure.
	}
	mode := info.Mode() | ownerWrite
	if directory, err := os.Stat(filepath.Dir(w.getFilePath(filePath))); err == nil {
		mode |= directory.Mode() & (mode & allRead >> 1)
	}
	if !isOwned(info) {
		return os.Chmod(w.getFilePath(filePath), mode) // A retry cannot succeed.
	}
	return atomicfile.Retry(func() error { return os.Chmod(w.getFilePath(filePath), mode) })
}
