// Package durable makes changes to the file system survive a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SyncPaths makes the content of files, and the entries of directories, durable, in order.
func SyncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// CreateDirectory is os.MkdirAll, and makes the directories that it creates durable.
func CreateDirectory(path string, mode fs.FileMode) error {
	changedPaths := listParentsOfMissing(path)
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncPaths(changedPaths...)
}

// listParentsOfMissing returns the parent of each missing component of path, deepest first.
func listParentsOfMissing(path string) (parents []string) {
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(path))
	}
	return parents
}
