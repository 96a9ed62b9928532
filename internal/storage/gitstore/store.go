// Package gitstore stores Git objects in ordinary bare repositories, and reads,
// checks and compares them in Go at a cost that follows the change, not the repository.
//
// Invariants:
//
//  1. Closure: every object that a stored object references is stored, with the
//     expected type, and every stored object passes "git fsck --strict", unless it was
//     imported with object.ErrLegacyEncoding. New
//     objects wait in a quarantine (Incoming) until they are checked and committed.
//  2. Order: packs are numbered consecutively, and the packs up to any number
//     satisfy closure by themselves. The memory buffer comes after all of them. So
//     a crash, or the loss of a pack, is repaired by dropping a suffix.
//  3. Durability: a committed object is readable at once, and durable after Flush.
//  4. Only Prune and Scrub remove objects. Readers take no part in maintenance: a
//     pack stays mapped for as long as one of them uses it.
//
// The git program runs only for large or unusual fetches, to prune, and to search deltas of large blobs.
// Refs are not kept here; the refs in the directory are a mirror for that program.
package gitstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/budget"
)

// DefaultCacheBytes holds the trees of a commit with 2.5 million files, with room to spare.
const DefaultCacheBytes = 384 << 20

const (
	directoryMode      = 0o700
	fileMode           = 0o600
	minGitPrograms     = 4
	maxBulkWorkerCount = 16
	directorySuffix    = ".git"
)

var repositoryNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-][A-Za-z0-9._-]{0,199}$`)

// getBulkWorkerCount returns the parallelism of one large task. Half of the cores stay free for lock requests.
func getBulkWorkerCount() int { return min(max(budget.CountCores()/2, 1), maxBulkWorkerCount) }

// Config configures a Store. Zero values select defaults.
type Config struct {
	Directory string
	// CacheBytes bounds the caches of all repositories together.
	CacheBytes int64
	Logger     *slog.Logger
}

// Store is a directory of repositories with shared caches. It is safe for concurrent use.
type Store struct {
	directory string
	logger    *slog.Logger
	caches    *caches
	// gitSlots and packBuildSlots bound the packs that git and this process generate at one time.
	gitSlots, packBuildSlots *semaphore.Weighted
	// replicationSlots is gitSlots for the packs of peers, backups and the journal, so that those never wait for clients.
	replicationSlots *semaphore.Weighted
	// spooledBytes is the total of all outputSpools.
	spooledBytes atomic.Int64
	// fetchMemoryBytes is the total of all memoryLeases.
	fetchMemoryBytes atomic.Int64

	mutex        sync.Mutex
	repositories map[string]func() (*Repository, error) // each opens once; nil after Close
}

// Open opens or creates a store. Only one process may have a directory open.
func Open(config Config) (*Store, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, wrapStorageError(err)
	}
	return &Store{
		directory:        directory,
		logger:           cmp.Or(config.Logger, slog.Default()),
		caches:           newCaches(cmp.Or(config.CacheBytes, DefaultCacheBytes)),
		gitSlots:         semaphore.NewWeighted(int64(max(minGitPrograms, budget.CountCores()))),
		replicationSlots: semaphore.NewWeighted(int64(max(minGitPrograms, budget.CountCores()))),
		packBuildSlots:   semaphore.NewWeighted(int64(max(2, getBulkWorkerCount()))),
		repositories:     make(map[string]func() (*Repository, error)),
	}, nil
}

func (s *Store) getRepositoryDirectory(name string) (string, error) {
	if !repositoryNamePattern.MatchString(name) {
		return "", newInvalidError("repository name %.80q does not match %s", name, repositoryNamePattern)
	}
	return filepath.Join(s.directory, name+directorySuffix), nil
}

// OpenRepository opens or creates a repository. Later calls with the same name
// return the same value at the cost of a map lookup.
func (s *Store) OpenRepository(name string) (*Repository, error) {
	s.mutex.Lock()
	if s.repositories == nil {
		s.mutex.Unlock()
		return nil, ErrClosed
	}
	open, isKnown := s.repositories[name]
	if !isKnown {
		open = sync.OnceValues(func() (*Repository, error) { return s.loadRepository(name) })
		s.repositories[name] = open
	}
	s.mutex.Unlock()
	return open()
}

// loadRepository forgets name on failure, so that the next OpenRepository tries again.
func (s *Store) loadRepository(name string) (repository *Repository, err error) {
	directory, err := s.getRepositoryDirectory(name)
	if err == nil {
		repository, err = openRepository(context.Background(), s, directory)
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.repositories, name)
	}
	return repository, err
}

// Close stops background work and flushes every repository.
func (s *Store) Close() error {
	s.mutex.Lock()
	repositories := s.repositories
	s.repositories = nil
	s.mutex.Unlock()
	var failures []error
	for _, open := range repositories {
		if repository, err := open(); err == nil {
			failures = append(failures, repository.close())
		}
	}
	return errors.Join(failures...)
}
