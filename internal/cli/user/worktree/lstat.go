package worktree

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Lstat is os.Lstat for a path in the repository, and must precede every access to a working file. As in Git, a path
// below a symbolic link or a file does not exist: any writer can push a link to a directory outside the working tree.
func (w Worktree) Lstat(filePath string) (fs.FileInfo, error) {
	if w.FindNonDirectoryParent(filePath) != "" {
		return nil, &fs.PathError{Op: "lstat", Path: w.getFilePath(filePath), Err: fs.ErrNotExist}
	}
	return os.Lstat(w.getFilePath(filePath))
}

// MayExist reports whether a file may exist after a stat that returned statError. Only a definite answer means
// absence: after any other failure, such as a denied access, the file may have an edit.
func MayExist(statError error) bool {
	return !errors.Is(statError, fs.ErrNotExist) && !errors.Is(statError, syscall.ENOTDIR)
}

// FindNonDirectoryParent returns the first ancestor of filePath that is a symbolic link or a regular file, or "".
func (w Worktree) FindNonDirectoryParent(filePath string) string {
	for index := range len(filePath) {
		if filePath[index] != '/' && !os.IsPathSeparator(filePath[index]) {
			continue
		}
		info, err := os.Lstat(w.getFilePath(filePath[:index]))
		if err != nil {
			break // An access to filePath fails in the same way.
		}
		if isFileOrLink(info) {
			return filePath[:index]
		}
	}
	return ""
}

// isFileOrLink is false for a directory, and for a junction of Windows.
func isFileOrLink(info fs.FileInfo) bool {
	return info.Mode().IsRegular() || info.Mode()&fs.ModeSymlink != 0
}
