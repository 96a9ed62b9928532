package snapshot

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// LockRetryInterval is the pause between attempts to take the lock of NewWriteLock.
const LockRetryInterval = 20 * time.Millisecond

// Entries of the Git directory.
const (
	WriteDirectoryName = "causal-write"
	writeLockName      = "causal-write.lock"
	// unfinishedWritesName has one line for each tree whose files a killed command may have partly installed.
	unfinishedWritesName = "causal-write.unfinished"
)

// NewWriteLock returns the lock that a write of the working tree holds.
func NewWriteLock(repo *gitrepo.Repository) *flock.Flock {
	return atomicfile.NewLock(filepath.Join(repo.GitDirectory, writeLockName))
}

// ReadUnfinishedWrites returns the trees whose files a killed command may have partly installed.
func ReadUnfinishedWrites(repo *gitrepo.Repository) ([]oid.ID, error) {
	content, err := os.ReadFile(filepath.Join(repo.GitDirectory, unfinishedWritesName))
	if err != nil {
		return nil, gitrepo.IgnoreAbsence(err)
	}
	return oid.ParseAll(string(content))
}

// StoreUnfinishedWrites replaces that record. It omits a zero id.
func StoreUnfinishedWrites(repo *gitrepo.Repository, trees []oid.ID) error {
	path := filepath.Join(repo.GitDirectory, unfinishedWritesName)
	if trees = slices.DeleteFunc(slices.Clone(trees), oid.ID.IsZero); len(trees) == 0 {
		return gitrepo.IgnoreAbsence(os.Remove(path))
	}
	return atomicfile.WriteFile(path, []byte(gitrepo.FormatIDLines(trees)), 0o666)
}
