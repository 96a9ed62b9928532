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
func (w Worktree) IsSnapshotCurrent() bool { return w.IsIndexLink(snapshotName) }

// IsIndexLink reports that the index has not been written since the last LinkIndex with name.
func (w Worktree) IsIndexLink(name string) bool {
	return IsSameFile(w.getStatePath("index"), w.getStatePath(name))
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
	return w.LinkIndex(snapshotName, func() error { return nil })
}

// LinkIndex makes name, in the Git directory, a hard link to the index from before examine, if examine succeeds.
// It does nothing if name is a link to the current index.
func (w Worktree) LinkIndex(name string, examine func() error) error {
	if w.IsIndexLink(name) {
		return nil
	}
	indexPath, snapshotPath := w.getStatePath("index"), w.getStatePath(name)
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
	if err := examine(); err != nil {
		return err
	}
	return atomicfile.Rename(temporaryPath, snapshotPath)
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
