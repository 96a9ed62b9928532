// Package durable makes changes to the file system survive a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/storage/diskfault"
)

func syncFile(file *os.File) error {
	if err := diskfault.PrecedeSync(file.Name()); err != nil {
		return err
	}
	return file.Sync()
}

// SyncPaths makes the content of files, and the entries of directories, durable, in order.
func SyncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(syncFile(file), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// SyncPathsConcurrently is SyncPaths in any order. A journaling file system
// serves concurrent syncs with one commit, and consecutive ones with one each.
func SyncPathsConcurrently(paths ...string) error {
	const maxSyncCount = 64
	var syncs errgroup.Group
	syncs.SetLimit(maxSyncCount)
	for _, path := range paths {
		syncs.Go(func() error { return SyncPaths(path) })
	}
	return syncs.Wait()
}

// SyncFiles makes the content of new files durable. All their writes start before the first sync,
// so that one commit of the file system's journal covers them, and concurrent syncs share the device's flushes.
func SyncFiles(files []*os.File) error {
	const maxSyncCount = 16
	for _, file := range files {
		startWriteback(file)
	}
	var syncs errgroup.Group
	syncs.SetLimit(maxSyncCount)
	for _, file := range files {
		syncs.Go(func() error { return syncFile(file) })
	}
	return syncs.Wait()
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
