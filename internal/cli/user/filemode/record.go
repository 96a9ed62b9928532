package filemode

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
)

// Files in the Git directory of a worktree.
const (
	// recordName has the gob encoding of a record. Unlike JSON, that keeps a path that is not UTF-8.
	recordName = "causal-modes.1"
	// snapshotName is a hard link to the last index whose entries were examined.
	snapshotName = "causal-modes.index"
)

// record has the unmergeable files that were left writable. Its loss only leaves such a file writable, or ends an Open.
type record struct {
	// Held has the sorted paths of the working copy's locks at the last run.
	Held []string
	// Pending has the sorted paths that were edited or released, and may since have become unedited.
	Pending []string
	// Opened maps each path of Open to the id that was staged then.
	Opened map[string]string
}

func getRecordPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, recordName)
}

func getSnapshotPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, snapshotName)
}

// updateRecord runs change, and stores its changes even if it fails. It holds a lock, so that a command which
// has read the locks before a grant cannot make the file read-only after the granting command has finished.
func updateRecord(ctx context.Context, repo *gitrepo.Repository, change func(*record) error) error {
	fileLock := atomicfile.NewLock(getRecordPath(repo) + ".lock")
	if _, err := fileLock.TryLockContext(ctx, snapshot.LockRetryInterval); err != nil {
		return err
	}
	defer fileLock.Close()
	stored := record{Opened: map[string]string{}}
	if content, err := os.ReadFile(getRecordPath(repo)); err != nil || gob.NewDecoder(bytes.NewReader(content)).Decode(&stored) != nil {
		stored = record{Opened: map[string]string{}}
	}
	current := record{stored.Held, slices.Clone(stored.Pending), maps.Clone(stored.Opened)}
	changeError := change(&current)
	current.Pending = sliceutil.ListDistinct(current.Pending)
	if slices.Equal(current.Held, stored.Held) && slices.Equal(current.Pending, stored.Pending) && maps.Equal(current.Opened, stored.Opened) {
		return changeError
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(current); err != nil {
		return err
	}
	return errors.Join(changeError, atomicfile.WriteFile(getRecordPath(repo), encoded.Bytes(), 0o666))
}
