// Package worktree examines the files of a working tree, its hooks and the lock cache of git-lfs, and starts no process.
package worktree

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/git/oid"
)

// snapshotName, in the Git directory, is a hard link to an earlier index. Git never modifies an index in place.
const snapshotName = "causal-snapshot.index"

const ownerWrite fs.FileMode = 0o200

// Version is a file's blob in the index.
type Version struct {
	Path string
	ID   oid.ID
}

// Worktree is a working tree and its own Git directory.
type Worktree struct {
	Root, GitDirectory string
}

// IsSnapshotCurrent reports that the index has not been written since the last SnapshotIndex.
func (w Worktree) IsSnapshotCurrent() bool {
	return IsSameFile(w.getStatePath("index"), w.getStatePath(snapshotName))
}

// ReadIndexSnapshot returns the index of the last SnapshotIndex. current is the worktree's index.
func (w Worktree) ReadIndexSnapshot(current *gitindex.File) (*gitindex.Index, error) {
	snapshot, err := current.ReadVersion(w.getStatePath(snapshotName))
	if errors.Is(err, fs.ErrNotExist) { // Git has deleted the shared part of a split index.
		return &gitindex.Index{}, nil
	}
	return snapshot, err
}

// SnapshotIndex makes the current index the one that ReadIndexSnapshot returns.
func (w Worktree) SnapshotIndex() error {
	if w.IsSnapshotCurrent() {
		return nil
	}
	indexPath, snapshotPath := w.getStatePath("index"), w.getStatePath(snapshotName)
	fileLock := atomicfile.NewLock(snapshotPath + ".lock")
	if err := fileLock.Lock(); err != nil {
		return err
	}
	defer fileLock.Close()
	temporaryPath := snapshotPath + ".new"
	defer os.Remove(temporaryPath)
	if err := linkOrCopyFile(indexPath, temporaryPath); err != nil {
		return ignoreAbsence(err) // The first checkout is unfinished.
	}
	return atomicfile.Rename(temporaryPath, snapshotPath)
}

// MakeWritable undoes the read-only mode, which git-lfs gives to lockable files, of those of paths that are on disk.
func (w Worktree) MakeWritable(paths []string) error {
	for _, filePath := range paths {
		info, err := w.Lstat(filePath)
		if err != nil || !info.Mode().IsRegular() || info.Mode()&ownerWrite != 0 {
			continue
		}
		if err := os.Chmod(w.getFilePath(filePath), info.Mode()|ownerWrite); err != nil {
			return err
		}
	}
	return nil
}

func (w Worktree) getStatePath(name string) string { return filepath.Join(w.GitDirectory, name) }

func (w Worktree) getFilePath(filePath string) string {
	return filepath.Join(w.Root, filepath.FromSlash(filePath))
}

func linkOrCopyFile(source, destination string) error {
	if err := ignoreAbsence(os.Remove(destination)); err != nil || os.Link(source, destination) == nil {
		return err
	}
	// Some file systems, such as exFAT, have no hard links.
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(destination, content, 0o666)
}

// IsSameFile reports whether both paths exist and name one file or directory.
func IsSameFile(leftPath, rightPath string) bool {
	left, leftError := os.Stat(leftPath)
	right, rightError := os.Stat(rightPath)
	return leftError == nil && rightError == nil && os.SameFile(left, right)
}

func readOptionalFile(filePath string) ([]byte, error) {
	content, err := os.ReadFile(filePath)
	return content, ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
