// Package backup copies a running cluster to a directory, and creates a new
// cluster from that copy.
//
// A backup directory holds:
//
//	snapshots/<UTC time>.state   the replicated state at one sequence number
//	git/                         one bare repository per repository
//	lfs/                         the LFS objects
//	purged.json                  the tombstones of purged LFS objects
//	causal-backup.json           the cluster that the directory belongs to
//
// All snapshots share the objects, so a backup copies only new ones. A snapshot
// gets its final name only after every object that it refers to is durable or
// reported as lost; an interrupted backup therefore leaves the earlier ones valid,
// and the next one reuses what it copied. A restore only reads the directory.
// Each part carries its own format version.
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
	lockName       = "LOCK"
	gitName        = "git"
	lfsName        = "lfs"
	scratchName    = "scratch"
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
	// LostLFSObjects and LostRefs are those of which neither the source nor the destination has a valid copy.
	LostLFSObjects []LostObject
	LostRefs       []LostRef
	// RevivedLFSObjects are live in the cluster, but purged in the backup directory, which keeps no copy of them.
	RevivedLFSObjects []Tombstone
	// PurgedHeads are the files that a restored cluster cannot serve, because of a purge after its snapshot.
	PurgedHeads []PurgedHead
	// GitFailures are the known causes of LostRefs.
	GitFailures []error
}

// HasLosses reports whether the destination lacks an object that the snapshot refers to.
func (s Summary) HasLosses() bool {
	return len(s.LostLFSObjects)+len(s.LostRefs)+len(s.RevivedLFSObjects) > 0
}

// LostObject names an LFS object of a repository.
type LostObject struct {
	Repository string
	blobstore.Object
	Cause error
}

// LostRef is a ref or retired tip of a repository that lacks Git objects.
type LostRef struct {
	Repository string
	gitstore.Ref
}

// stores are the objects of a backup directory or of a replica.
type stores struct {
	git *gitstore.Store
	lfs blobstore.Store
	// deferredLFS, unless it is nil, is a backup whose LFS objects a restore only checks, and does not copy to lfs.
	deferredLFS *blobstore.DirectoryReader
	// scrub selects the stored LFS objects that a copy to these stores verifies, and replaces if they are corrupt.
	scrub scrubWindow
	// isBackup makes a copy to these stores add the accepted commits that only a lost tip reaches.
	isBackup bool
}

// useDirectory locks a backup directory and calls use with its objects.
func useDirectory(root string, use func(stores) error) error {
	lock := flock.New(filepath.Join(root, lockName))
	if isLocked, err := lock.TryLock(); err != nil || !isLocked {
		return errors.Join(fmt.Errorf("cannot lock %s: another backup or restore may be using it", root), err)
	}
	defer lock.Close()
	lfs, err := blobstore.OpenDirectory(filepath.Join(root, lfsName))
	if err != nil {
		return err
	}
	git, err := gitstore.Open(gitstore.Config{Directory: filepath.Join(root, gitName)})
	if err != nil {
		return err
	}
	return errors.Join(use(stores{git: git, lfs: lfs, isBackup: true}), git.Close())
}

// readDirectory calls read while no backup writes to root, which may be on a read-only file system.
func readDirectory(root string, read func() error) error {
	lock := flock.New(filepath.Join(root, lockName), flock.SetFlag(os.O_RDONLY))
	// A backup creates the file, so a copy of the directory that lacks it is not in use.
	if isLocked, err := lock.TryRLock(); !isLocked && !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("cannot lock %s: a backup may be writing to it", root), err)
	}
	defer lock.Close()
	return read()
}
