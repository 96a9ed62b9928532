package lfssync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfspeer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// Repairer copies the recorded objects that the local store lacks or has damaged.
type Repairer struct {
	state    *state.Store
	blobs    blobstore.Store
	local    *lfslocal.Store
	endpoint *lfspeer.Endpoint
	locator  *Locator
	peers    *peerset.Set
	jobs     *background.Runner
	logger   *slog.Logger

	// RepairedBytes counts the bytes of the objects that were fetched because the store lacked them.
	RepairedBytes atomic.Uint64
	// CorruptLFSCount counts the copies that have failed a scrub.
	CorruptLFSCount atomic.Uint64
	// IsSweepFailing reports that the last sweep failed. Such a sweep is retried without notifications.
	IsSweepFailing atomic.Bool

	runningScrubs sync.Map // lfsrecord.Key -> struct{}
	fetchSlots    *semaphore.Weighted
	lfsRepairs    repairQueue
	lfsSweeps     background.Signal
}

// ScrubLFSObject hashes the local copy, and replaces a corrupt or unreadable one from a peer. If that fails, a
// corrupt copy is set aside. throttle may be nil. The error is blobstore.ErrNotFound if there is no copy.
func (r *Repairer) ScrubLFSObject(ctx context.Context, repository string, object blobstore.Object, throttle *lfslocal.Throttle) (isCorrupt bool, err error) {
	isDamaged, damage := r.local.CheckCopy(ctx, repository, object.ID, throttle)
	if !isDamaged {
		return false, damage
	}
	r.CorruptLFSCount.Add(1)
	r.logger.Error("found a corrupt LFS object", "repository", repository, "oid", object.ID, "error", damage)
	if err = r.FetchLFS(ctx, repository, []blobstore.Object{object}); err == nil {
		return true, nil
	}
	r.RequestSweep()
	return true, fmt.Errorf("the copy is corrupt: %w", errors.Join(err, r.local.QuarantineCopy(ctx, repository, object.ID, damage)))
}

// startScrub runs ScrubLFSObject in the background, unless that is running for object.
func (r *Repairer) startScrub(repository string, object blobstore.Object) {
	key := lfsrecord.Key{Repository: repository, ID: object.ID}
	if _, isRunning := r.runningScrubs.LoadOrStore(key, struct{}{}); isRunning {
		return
	}
	r.jobs.Spawn(func() {
		defer r.runningScrubs.Delete(key)
		if _, err := r.ScrubLFSObject(r.jobs.GetContext(), repository, object, nil); err != nil {
			r.logger.Error("cannot check or replace an LFS object whose read failed", "repository", repository, "oid", object.ID, "error", err)
		}
	})
}

const (
	// sweepInterval is the time between comparisons of a store with the state.
	sweepInterval = time.Hour
	// A fetch takes one slot per fetchSlotSize bytes, up to maxSlotsPerFetch:
	// many small objects hide the round trip, and a few large ones fill the link.
	fetchSlotCount   = 64
	fetchSlotSize    = 1 << 20
	maxSlotsPerFetch = 8
)

// repairQueue holds recorded objects that may be absent from the local store.
type repairQueue struct {
	mutex        sync.Mutex
	byRepository map[string][]blobstore.Object
	objectCount  int
	arrivals     background.Signal
}

// enqueueLFSRepair never blocks. When the queue is full, a sweep replaces it.
func (r *Repairer) enqueueLFSRepair(repository string, object blobstore.Object) {
	queue := &r.lfsRepairs
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.objectCount >= maxCachedObjectCount {
		r.RequestSweep()
		return
	}
	if queue.byRepository == nil {
		queue.byRepository = map[string][]blobstore.Object{}
	}
	queue.byRepository[repository] = append(queue.byRepository[repository], object)
	queue.objectCount++
	queue.arrivals.Notify()
}

// repairQueuedLFS leaves what it cannot fetch to the sweep, which retries with backoff.
func (r *Repairer) repairQueuedLFS(ctx context.Context) error {
	queue := &r.lfsRepairs
	queue.mutex.Lock()
	byRepository := queue.byRepository
	queue.byRepository, queue.objectCount = nil, 0
	queue.mutex.Unlock()
	for repository, objects := range byRepository {
		for batch := range slices.Chunk(objects, lfsrecord.BatchSize) {
			if err := r.FetchLFS(ctx, repository, batch); err != nil && !r.IsSweepFailing.Load() {
				r.RequestSweep()
			}
		}
	}
	return nil
}

// SweepLFS fetches every recorded object that the local store lacks.
func (r *Repairer) SweepLFS(ctx context.Context) error {
	err := r.state.ForEachRepository(func(repository string) error {
		firstErr := r.local.RestoreAbandonedTrash(ctx, repository)
		err := r.local.ScanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
			if err := r.FetchLFS(ctx, repository, absent); firstErr == nil {
				firstErr = err
			}
			return ctx.Err()
		})
		return errors.Join(err, firstErr)
	})
	r.IsSweepFailing.Store(err != nil)
	return err
}

// FetchLFS copies from peers those of at most BatchSize objects that the
// local store lacks. It tries them all, and returns the first failure.
func (r *Repairer) FetchLFS(ctx context.Context, repository string, objects []blobstore.Object) error {
	absent, err := r.local.ListAbsentLFS(ctx, repository, objects)
	if err != nil {
		return err
	}
	// If too few replicas answer, the objects that were not found fail below.
	search, _ := r.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: absent}, hasAnyCopy)
	unlocated, err := r.FetchLocatedLFS(ctx, repository, absent, search.Copies)
	if err == nil && len(unlocated) > 0 {
		return fmt.Errorf("fetch %d of %d LFS objects: %w: no reachable replica has LFS object %s",
			len(unlocated), len(absent), peerset.ErrUnavailable, unlocated[0].ID)
	}
	return err
}

// FetchLocatedLFS fetches each of absent, given its copies. It returns the objects that have no source, and the
// first failure among the others.
func (r *Repairer) FetchLocatedLFS(
	ctx context.Context, repository string, absent []blobstore.Object, copies [][]lfslocal.Copy,
) (unlocated []blobstore.Object, _ error) {
	failures := make([]error, len(absent))
	var fetches sync.WaitGroup
	for index, object := range absent {
		slotCount := min(1+object.Size/fetchSlotSize, maxSlotsPerFetch)
		if failures[index] = r.fetchSlots.Acquire(ctx, slotCount); failures[index] != nil {
			break
		}
		fetches.Go(func() {
			defer r.fetchSlots.Release(slotCount)
			failures[index] = panics.Catch(func() error { return r.fetchObject(ctx, repository, object, copies[index]) })
		})
	}
	fetches.Wait()
	unlocated = lfsrecord.SelectByIndex(absent, func(index int) bool { return errors.Is(failures[index], lfslocal.ErrNoSource) })
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil || errors.Is(err, lfslocal.ErrNoSource) }); len(failures) > 0 {
		return unlocated, fmt.Errorf("fetch %d of %d LFS objects: %w", len(failures), len(absent), failures[0])
	}
	return unlocated, nil
}

func (r *Repairer) fetchObject(ctx context.Context, repository string, object blobstore.Object, copies []lfslocal.Copy) error {
	endTransfer, other := r.local.BeginTransfer(lfsrecord.Key{Repository: repository, ID: object.ID})
	for ; other != nil && ctx.Err() == nil; endTransfer, other = r.local.BeginTransfer(lfsrecord.Key{Repository: repository, ID: object.ID}) {
		background.ReceiveBefore(ctx, other, nil)
	}
	defer endTransfer()
	if info, err := r.blobs.Stat(ctx, repository, object.ID); err == nil && info.Object == object {
		return nil
	}
	if !hasAnyCopy(copies) {
		return r.local.RestoreLocalCopy(ctx, repository, object.ID)
	}
	if r.local.CopyFromPreviousStore(ctx, repository, object.ID) == nil {
		return nil
	}
	return r.downloadLFS(ctx, repository, object, copies[0].Address)
}

// downloadLFS replaces the local copy with the first valid one from preferred or
// another peer. Trying the others gets past a corrupt copy.
func (r *Repairer) downloadLFS(ctx context.Context, repository string, object blobstore.Object, preferred peer.Address) error {
	sources := r.peers.GetCluster().Peers
	if index := slices.Index(sources, preferred); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	failures := fmt.Errorf("no peer supplied LFS object %s", object.ID)
	for _, source := range sources {
		err := r.endpoint.PullLFS(ctx, source, repository, object, func(ctx context.Context, content io.Reader) error {
			return blobstore.PutObject(ctx, r.blobs, repository, object, content)
		})
		if err == nil {
			r.RepairedBytes.Add(uint64(object.Size))
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// RequestSweep schedules a comparison of the store with the state.
func (r *Repairer) RequestSweep() { r.lfsSweeps.Notify() }
