// Package objectsync keeps the Git and LFS objects that the replicated state
// refers to present on every replica.
//
// Invariants:
//
//  1. Bytes before refs. ConfirmLFS and ReplicateGit return only once a majority
//     has the objects durably. A small push needs neither: its pack rides in the
//     log, and stays in the state's outbox until the Git store has flushed it.
//  2. A replica advertises to a fetch only refs whose objects it has (ListServableRefs).
//  3. Bytes from a peer are verified like bytes from a client.
//  4. Garbage collection invalidates the confirmations of pushes in flight by
//     raising the repository's GC epoch before it deletes anything.
//
// A replica that lacks an object reads it from a peer on demand, and repairs
// its own store in the background.
package objectsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// ErrUnavailable reports that too few replicas or stores answered. Nothing was
// refused, and the request can be repeated.
var ErrUnavailable = errors.New("too few replicas are available")

const (
	// maxCachedObjectCount bounds each in-memory table of recent LFS objects.
	maxCachedObjectCount = 200_000

	// A failed background job runs again after a delay that starts at
	// minRetryDelay and doubles up to maxRetryDelay.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = time.Minute
)

// Config configures a Service.
type Config struct {
	// Name is this replica's name.
	Name string
	// Directory holds a few small files. It is created if it is missing.
	Directory string
	State     *state.Store
	Git       *gitstore.Store
	LFS       blobstore.Store
	Network   *peer.Network
	// PreviousLFS is the directory that held the LFS objects before LFS became a bucket, or nil. It is only read.
	PreviousLFS blobstore.Store
	// ObjectDirectories are the directories of Git and then, unless it is a bucket, of LFS.
	ObjectDirectories []string
	// UploadQuota is the number of bytes of unreferenced LFS objects that ChargeUpload allows each user.
	UploadQuota int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Roots are objects that garbage collection must keep although the replicated
// state does not name them: those of provisional pushes.
type Roots struct {
	Git []oid.ID
	LFS []blobstore.ID
	// Tips has the newest provisional tip of each branch, by ref name.
	Tips map[string]oid.ID
}

// Service replicates, repairs and collects one replica's objects. Its methods
// are safe for concurrent use.
type Service struct {
	config Config
	logger *slog.Logger

	counters counters

	node       atomic.Pointer[state.Log] // nil until Start
	started    chan struct{}
	extraRoots atomic.Pointer[func(repository string) (Roots, error)]

	ctx         context.Context // canceled by Close
	cancel      context.CancelFunc
	spawnMutex  sync.RWMutex // orders goroutines.Go before goroutines.Wait
	goroutines  sync.WaitGroup
	unsubscribe func()

	repositories sync.Map // name -> *gitRepository
	outbox       *outbox

	notes        *notesFile
	generation   generationState
	collectMutex sync.Mutex // one garbage collection at a time
	// collectionGate is held by PostponeCollections, and passed by each collection of a repository.
	collectionGate *semaphore.Weighted

	damageFilter    *damageFilter // config.LFS
	runningScrubs   sync.Map      // objectKey -> struct{}
	storeIDs        storeIDTable
	relayedStoreIDs sync.Map // replica name -> its last findLFSReply.VoterStoreIDs
	confirmations   memcache.Cache[objectKey, confirmation]
	recentUploads   recentUploads
	leases          memcache.Cache[objectKey, time.Time]
	// deltaBases has the base of each recent edit, for peers that fetch it later.
	deltaBases       memcache.Cache[objectKey, blobstore.ID]
	transfers        sync.Map // objectKey -> chan struct{}, closed when the transfer ends
	fetchSlots       *semaphore.Weighted
	lateForwardSlots *semaphore.Weighted
	copySyncSlot     *semaphore.Weighted
	groupPutSlots    *semaphore.Weighted
	bulk             *bulkUploads
	quota            *uploadQuota
	lfsRepairs       repairQueue
	lfsSweeps        signal
	isSweepFailing   atomic.Bool // a failing sweep is retried without notifications
}

// objectKey identifies an LFS object across repositories.
type objectKey struct {
	repository string
	id         blobstore.ID
}

// New returns a service that answers peers. Call it before the consensus node
// starts, so that it sees every applied command and snapshot, and then call Start.
func New(config Config) (*Service, error) {
	notes, err := loadNotesFile(config.Directory)
	if err != nil {
		return nil, err
	}
	filter := &damageFilter{Store: config.LFS}
	config.LFS = filter
	s := &Service{
		damageFilter:     filter,
		config:           config,
		logger:           cmp.Or(config.Logger, slog.Default()),
		started:          make(chan struct{}),
		outbox:           newOutbox(),
		storeIDs:         storeIDTable{notes},
		notes:            notes,
		confirmations:    otter.Must(&otter.Options[objectKey, confirmation]{MaximumSize: maxCachedObjectCount}),
		leases:           otter.Must(&otter.Options[objectKey, time.Time]{MaximumSize: maxCachedObjectCount}),
		deltaBases:       otter.Must(&otter.Options[objectKey, blobstore.ID]{MaximumSize: maxCachedObjectCount}),
		fetchSlots:       semaphore.NewWeighted(fetchSlotCount),
		lateForwardSlots: semaphore.NewWeighted(maxLateForwardCount),
		copySyncSlot:     semaphore.NewWeighted(1),
		collectionGate:   semaphore.NewWeighted(1),
		groupPutSlots:    semaphore.NewWeighted(parallelGroupPutCount),
		bulk:             newBulkUploads(),
		quota:            newUploadQuota(config.UploadQuota),
		lfsRepairs:       repairQueue{arrivals: newSignal()},
		lfsSweeps:        newSignal(),
	}
	s.config.LFS = mountGuard{Store: filter, service: s}
	s.ctx, s.cancel = context.WithCancel(consensus.WithBackground(context.Background()))
	s.recordStoreLocation()
	s.checkGenerations()
	s.registerHandlers()
	s.unsubscribe = config.State.Subscribe(s.observeEvent)
	config.State.SetSnapshotHook(s.awaitSnapshotObjects)
	return s, nil
}

// Start begins the background work. Call it once.
func (s *Service) Start(node state.Log) {
	s.node.Store(&node)
	close(s.started)
	s.startJob("ingest outbox", outboxFlushInterval, s.outbox.arrivals, func(context.Context) error {
		_, err := s.queueArrivals()
		return err
	})
	s.startJob("trim outbox", outboxFlushInterval, nil, s.trimOutbox)
	s.startJob("repair Git objects", gitRepairInterval, nil, s.repairGitRepositories)
	s.startJob("drop packs that do not fit", packDropInterval, nil, s.dropUnstorablePacks)
	s.startJob("write ref mirrors", refMirrorInterval, nil, s.syncRefMirrors)
	s.startJob("load histories", refMirrorInterval, nil, s.loadHistories)
	s.startJob("learn store ids", storeIDInterval, nil, s.refreshStoreIDs)
	s.startJob("mark the LFS store as used", storeIDInterval, nil, s.markStoreUsed)
	s.startJob("fill a new LFS store", storeCheckInterval, nil, s.fillNewStore)
	s.startJob("refresh object directories", storeCheckInterval, nil, s.refreshObjectDirectories)
	s.startJob("repair LFS objects", sweepInterval, s.lfsRepairs.arrivals, s.repairQueuedLFS)
	s.startJob("sweep LFS objects", sweepInterval, s.lfsSweeps, s.sweepLFS)
	s.startJob("record awaited LFS objects", sweepInterval, nil, s.RecordAwaitedLFS)
	s.startJob("collect garbage", scheduleCheckInterval, nil, s.collectGarbageIfDue)
	s.startJob("scrub", scheduleCheckInterval, nil, s.scrubIfDue)
	s.startJob("scrub after failed reads", failedReadCheckInterval, nil, s.scrubAfterFailedReads)
}

// Close stops the background work. The caller closes the stores afterwards.
func (s *Service) Close() error {
	s.unsubscribe()
	s.spawnMutex.Lock()
	s.cancel()
	s.spawnMutex.Unlock()
	s.goroutines.Wait()
	if s.node.Load() != nil {
		s.advanceGeneration()
	}
	return nil
}

// cancelOnClose returns a context that also ends with Close. A long request needs
// it if it holds a mutex that a background job, and so Close, may wait for.
func (s *Service) cancelOnClose(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(s.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

// SetExtraRoots registers the source of each repository's Roots.
func (s *Service) SetExtraRoots(list func(repository string) (Roots, error)) {
	s.extraRoots.Store(&list)
}

// observeEvent runs on the goroutine that applies the log, so it only takes notes.
func (s *Service) observeEvent(event *state.Event) {
	if event.IsReset {
		s.outbox.needsRewind.Store(true)
		s.repositories.Range(func(_, repository any) bool {
			repository.(*gitRepository).invalidate()
			return true
		})
		s.lfsSweeps.notify()
	}
	for _, change := range event.Refs {
		// A repository that is not open yet reads all its refs when it opens.
		if repository, ok := s.repositories.Load(change.Repository); ok {
			repository.(*gitRepository).refs.markChanged(change.Name)
		}
	}
	if event.HasPacks {
		s.outbox.arrivals.notify()
	}
	for _, change := range event.LFSObjects {
		s.quota.release(objectKey{change.Repository, change.OID})
		s.enqueueLFSRepair(change.Repository, blobstore.Object{ID: change.OID, Size: change.Size})
	}
}

func (s *Service) waitForDatabase(ctx context.Context) (*state.Database, error) {
	select {
	case <-s.started:
		return state.NewDatabase(s.config.State, *s.node.Load()), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// forEachRepository visits every repository in local state, also after an error.
func (s *Service) forEachRepository(visit func(name string) error) error {
	var names []string
	err := s.config.State.Read(func(view *state.View) error {
		for repository := range state.Repositories.Scan(view) {
			names = append(names, repository.Name)
		}
		return nil
	})
	for _, name := range names {
		if visitErr := visit(name); visitErr != nil {
			err = errors.Join(err, fmt.Errorf("repository %s: %w", name, visitErr))
		}
	}
	return err
}

// signal wakes a background job. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// spawn runs task on a goroutine that Close waits for. After Close the task
// still runs, and sees that s.ctx is done.
func (s *Service) spawn(task func()) {
	s.spawnMutex.RLock()
	defer s.spawnMutex.RUnlock()
	if s.ctx.Err() != nil {
		go task()
		return
	}
	s.goroutines.Go(task)
}

// startJob runs job now, and again after each interval or notification of wake,
// which may be nil.
func (s *Service) startJob(name string, interval time.Duration, wake signal, job func(context.Context) error) {
	s.spawn(func() {
		retryDelay := minRetryDelay
		for s.ctx.Err() == nil {
			delay, startTime := interval, time.Now()
			if err := job(s.ctx); err == nil {
				retryDelay = minRetryDelay
			} else if s.ctx.Err() == nil {
				// A slow job that keeps failing takes at most half of the time.
				delay, retryDelay = max(retryDelay, time.Since(startTime)), min(2*retryDelay, maxRetryDelay)
				s.counters.failedJobCount.Add(1)
				s.logger.Warn("background job failed", "job", name, "retry_in", delay, "error", err)
			}
			select {
			case <-time.After(delay):
			case <-wake:
			case <-s.ctx.Done():
			}
		}
	})
}
