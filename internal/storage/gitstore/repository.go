package gitstore

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore/commitgraph"
)

// Repository is a bare repository. It is safe for concurrent use.
//
// Its locks are taken in the order maintenanceMutex, flushMutex, commitMutex, mutex.
type Repository struct {
	*Reader
	store     *Store
	directory string
	logger    *slog.Logger
	history   atomic.Pointer[history]
	// hasFailedRead is set by a read that suggests a corrupt pack.
	hasFailedRead atomic.Bool

	// maintenanceMutex serializes the operations that replace or remove packs.
	maintenanceMutex sync.Mutex
	// awaitedObjects has, for each detached pack, one object that it lacks.
	awaitedObjects []oid.ID

	// flushMutex serializes the operations that append a pack.
	flushMutex sync.Mutex

	// commitMutex excludes the removal of objects while a quarantine is committed.
	commitMutex sync.Mutex
	isClosed    bool
	// pruneGuard collects, while Prune runs, the stored objects that new objects depend on.
	pruneGuard idSet

	mutex  sync.RWMutex
	packs  []*storedPack // by ascending number; replaced, never modified
	buffer objectBuffer

	refsMutex sync.Mutex
	clones    cloneCache
	exports   packExports

	flushWorker, maintenanceWorker *backgroundWorker
}

// history is what is derived from the set of stored objects and stays true while
// that set only grows. It is replaced whenever objects are removed.
type history struct {
	serial uint64 // unique in the process
	graph  atomic.Pointer[commitgraph.Graph]
	// discardedCommitCount counts the commits that discarded quarantines loaded into graph.
	discardedCommitCount atomic.Int64
}

// lastSerial numbers histories and quarantines.
var lastSerial atomic.Uint64

func (r *Repository) resetHistory() {
	fresh := &history{serial: lastSerial.Add(1)}
	fresh.graph.Store(commitgraph.New())
	r.history.Store(fresh)
}

// noteDiscardedCommits drops the graph once refused pushes could make up half of it.
func (h *history) noteDiscardedCommits(count int64) {
	const minDiscardedCommitCount = 10_000
	if h.discardedCommitCount.Add(count) > max(minDiscardedCommitCount, int64(h.graph.Load().GetCommitCount()/2)) {
		h.discardedCommitCount.Store(0)
		h.graph.Store(commitgraph.New())
	}
}

func openRepository(ctx context.Context, store *Store, directory string) (*Repository, error) {
	repository := &Repository{store: store, directory: directory, logger: store.logger.With("repository", filepath.Base(directory))}
	repository.Reader = &Reader{repository: repository, caches: store.caches}
	repository.clones.generationSlot = make(chan struct{}, 1)
	repository.resetHistory()
	if err := prepareDirectory(directory); err != nil {
		return nil, wrapStorageError(err)
	}
	if err := repository.loadPacks(); err != nil {
		return nil, wrapStorageError(err)
	}
	repository.flushWorker = newBackgroundWorker(repository.logger, "flush", func(context.Context) error { return repository.Flush() })
	repository.maintenanceWorker = newBackgroundWorker(repository.logger, "repack", repository.Repack)
	if err := repository.attachDetachedPacks(ctx); err != nil {
		return nil, wrapStorageError(err)
	}
	repository.flushWorker.start()
	repository.maintenanceWorker.start()
	return repository, nil
}

// GetDirectory returns the path of the bare repository.
func (r *Repository) GetDirectory() string { return r.directory }

func (r *Repository) close() error {
	r.maintenanceWorker.stop()
	r.flushWorker.stop()
	r.commitMutex.Lock()
	r.isClosed = true
	r.commitMutex.Unlock()
	return r.Flush()
}

// locate finds a stored object.
func (r *Repository) locate(id oid.ID) (location, bool) {
	r.mutex.RLock()
	buffered, packs := r.buffer.objects[id], r.packs
	r.mutex.RUnlock()
	if buffered != nil {
		return location{buffered: buffered}, true
	}
	return locateInPacks(packs, id)
}

// locateInPacks searches the oldest pack first: it is the largest, so most searches end there.
func locateInPacks(packs []*storedPack, id oid.ID) (location, bool) {
	for _, stored := range packs {
		if offset, isFound := stored.FindOffset(id); isFound {
			return location{file: stored.File, offset: offset}, true
		}
	}
	return location{}, false
}

func (r *Repository) getPacks() []*storedPack {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.packs
}
