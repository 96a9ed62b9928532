package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// maxSeparateSyncCount is the number of files that are synced concurrently, which lets the file system commit them together.
const maxSeparateSyncCount = 64

// SyncTree makes the content of each regular file below root durable. It skips a file that has vanished, and one that
// it may not open, such as Git's read-only objects on Windows.
func SyncTree(root string) error {
	var paths []string
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return ignoreInaccessible(err)
	})
	if err != nil {
		return err
	}
	return SyncFiles(paths)
}

// SyncFiles is SyncTree for the files at paths, which are on one file system.
func SyncFiles(paths []string) error {
	if len(paths) > maxSeparateSyncCount {
		return syncBatch(paths)
	}
	return syncConcurrently(paths, (*os.File).Sync)
}

func syncConcurrently(paths []string, syncFile func(*os.File) error) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxSeparateSyncCount)
	for _, path := range paths {
		syncs.Go(func() error { return syncPath(path, syncFile) })
	}
	return syncs.Wait()
}

func syncPath(path string, syncFile func(*os.File) error) error {
	file, err := os.OpenFile(path, syncOpenFlag, 0)
	if err != nil {
		return ignoreInaccessible(err)
	}
	return errors.Join(syncFile(file), file.Close())
}

func ignoreInaccessible(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
