// Package backup copies a running cluster to a directory, and creates a new
// cluster from that copy.
//
// A backup directory holds:
//
//	snapshots/<UTC time>.state   the replicated state at one sequence number
//	git/                         one bare repository per repository
//	lfs/                         the LFS objects
//
// All snapshots share the objects, so a backup copies only new ones. A snapshot
// gets its final name only after every object that it refers to is durable;
// an interrupted backup therefore leaves the earlier ones valid, and the next
// one reuses what it copied. Each part carries its own format version.
package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

const (
	snapshotsName  = "snapshots"
	snapshotSuffix = ".state"
	// snapshotTimeLayout makes names sort by time.
	snapshotTimeLayout = "20060102T150405.000Z"
)

// Summary describes a finished backup or restore.
type Summary struct {
	// Snapshot is the name of the file in the snapshots directory.
	Snapshot        string
	Sequence        uint64
	RepositoryCount int
	LFSObjectCount  int
	// The next three fields count only what the destination did not have.
	CopiedGitByteCount   int64
	CopiedLFSObjectCount int
	CopiedLFSByteCount   int64
	// LostLFSObjects are those that a restore skipped, because the backup has no valid copy.
	LostLFSObjects []LostObject
}

// LostObject names an LFS object of a repository.
type LostObject struct {
	Repository string
	ID         blobstore.ID
}

// stores are the objects of a backup directory or of a replica.
type stores struct {
	git *gitstore.Store
	lfs blobstore.Store
	// scrub selects the stored objects that a copy to these stores verifies, and replaces if they are corrupt.
	scrub scrubWindow
}

// useDirectory locks a backup directory and calls use with its objects.
func useDirectory(root string, use func(stores) error) error {
	lock := flock.New(filepath.Join(root, "LOCK"))
	if isLocked, err := lock.TryLock(); err != nil || !isLocked {
		return errors.Join(fmt.Errorf("cannot lock %s: another backup or restore may be using it", root), err)
	}
	defer lock.Close()
	lfs, err := blobstore.OpenDirectory(filepath.Join(root, "lfs"))
	if err != nil {
		return err
	}
	git, err := gitstore.Open(gitstore.Config{Directory: filepath.Join(root, "git")})
	if err != nil {
		return err
	}
	return errors.Join(use(stores{git: git, lfs: lfs}), git.Close())
}

// listSnapshots returns the names of the complete snapshots, oldest first.
func listSnapshots(root string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(root, snapshotsName))
	var names []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == snapshotSuffix {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
