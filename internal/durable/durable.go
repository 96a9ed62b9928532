// Package durable makes changes to the file system survive a power loss.
package durable

import (
	"errors"
	"os"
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
