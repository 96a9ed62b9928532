package objectsync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/consensus/peer"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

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
	arrivals     signal
}

// enqueueLFSRepair never blocks. When the queue is full, a sweep replaces it.
func (s *Service) enqueueLFSRepair(repository string, object blobstore.Object) {
	queue := &s.lfsRepairs
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.objectCount >= maxCachedObjectCount {
		s.lfsSweeps.notify()
		return
	}
	if queue.byRepository == nil {
		queue.byRepository = map[string][]blobstore.Object{}
	}
	queue.byRepository[repository] = append(queue.byRepository[repository], object)
	queue.objectCount++
	queue.arrivals.notify()
}

// repairQueuedLFS leaves what it cannot fetch to the sweep, which retries with backoff.
func (s *Service) repairQueuedLFS(ctx context.Context) error {
	queue := &s.lfsRepairs
	queue.mutex.Lock()
	byRepository := queue.byRepository
	queue.byRepository, queue.objectCount = nil, 0
	queue.mutex.Unlock()
	for repository, objects := range byRepository {
		for batch := range slices.Chunk(objects, lfsBatchSize) {
			if err := s.fetchLFS(ctx, repository, batch); err != nil && !s.isSweepFailing.Load() {
				s.lfsSweeps.notify()
			}
		}
	}
	return nil
}

// sweepLFS fetches every recorded object that the local store lacks.
func (s *Service) sweepLFS(ctx context.Context) error {
	err := s.forEachRepository(func(repository string) error {
		firstErr := s.restoreAbandonedTrash(ctx, repository)
		err := s.scanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
			if err := s.fetchLFS(ctx, repository, absent); firstErr == nil {
				firstErr = err
			}
			return ctx.Err()
		})
		return errors.Join(err, firstErr)
	})
	s.isSweepFailing.Store(err != nil)
	return err
}

// fetchUnderReplicatedLFS fetches the absent objects that are not durable
// without this replica.
func (s *Service) fetchUnderReplicatedLFS(ctx context.Context, repository string) error {
	return s.scanAbsentLFS(ctx, repository, func(absent []blobstore.Object) error {
		current := s.getCluster()
		isDurable := func(copies []lfsCopy) bool { return s.isDurable(current, copies) }
		copies, err := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: absent}, isDurable)
		if err != nil {
			return err
		}
		// An object that nobody has must not keep the cluster from regaining a voter.
		return s.fetchLFS(ctx, repository, selectByIndex(absent, func(index int) bool {
			return hasAnyCopy(copies[index]) && !isDurable(copies[index])
		}))
	})
}

// scanLFSRecords yields the objects that a repository's accepted commits refer
// to and whose ids are above after, in id order and in batches. Each batch comes from the state of its moment,
// so that a slow caller does not hold a view.
func (s *Service) scanLFSRecords(repository string, after blobstore.ID) iter.Seq2[[]blobstore.Object, error] {
	return func(yield func([]blobstore.Object, error) bool) {
		keys := state.RepositoryKeys(repository)
		for remaining := keys.LFSObjects().After(keys.LFSObject(after)); ; {
			var batch []blobstore.Object
			err := s.config.State.Read(func(view *state.View) error {
				for record := range remaining.Scan(view) {
					if batch = append(batch, blobstore.Object{ID: record.OID, Size: record.Size}); len(batch) == lfsBatchSize {
						break
					}
				}
				return nil
			})
			if (err == nil && len(batch) == 0) || !yield(batch, err) || err != nil {
				return
			}
			remaining = remaining.After(keys.LFSObject(batch[len(batch)-1].ID))
		}
	}
}

// scanAbsentLFS merges the records with the store's listing, both in id order,
// and calls visit with batches of the objects that the listing lacks.
func (s *Service) scanAbsentLFS(ctx context.Context, repository string, visit func([]blobstore.Object) error) error {
	next, stop := iter.Pull2(s.config.LFS.List(ctx, repository))
	defer stop()
	var stored blobstore.Info
	hasMore := true
	for batch, err := range s.scanLFSRecords(repository, blobstore.ID{}) {
		var absent []blobstore.Object
		for _, object := range batch {
			for hasMore && err == nil && slices.Compare(stored.ID[:], object.ID[:]) < 0 {
				stored, err, hasMore = next()
			}
			if stored.Object != object {
				absent = append(absent, object)
			}
		}
		if err == nil && len(absent) > 0 {
			err = visit(absent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchLFS copies from peers those of at most lfsBatchSize objects that the
// local store lacks. It tries them all, and returns the first failure.
func (s *Service) fetchLFS(ctx context.Context, repository string, objects []blobstore.Object) error {
	absent, err := s.listAbsentLFS(ctx, repository, objects)
	if err != nil {
		return err
	}
	// If too few replicas answer, the objects that were not found fail below.
	copies, _ := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: absent}, hasAnyCopy)
	failures := make([]error, len(absent))
	var fetches sync.WaitGroup
	for index, object := range absent {
		slotCount := min(1+object.Size/fetchSlotSize, maxSlotsPerFetch)
		if failures[index] = s.fetchSlots.Acquire(ctx, slotCount); failures[index] != nil {
			break
		}
		fetches.Go(func() {
			defer s.fetchSlots.Release(slotCount)
			failures[index] = panics.Catch(func() error { return s.fetchObject(ctx, repository, object, copies[index]) })
		})
	}
	fetches.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("fetch %d of %d LFS objects: %w", len(failures), len(absent), failures[0])
	}
	return nil
}

func (s *Service) fetchObject(ctx context.Context, repository string, object blobstore.Object, copies []lfsCopy) error {
	endTransfer, other := s.beginTransfer(objectKey{repository, object.ID})
	for ; other != nil && ctx.Err() == nil; endTransfer, other = s.beginTransfer(objectKey{repository, object.ID}) {
		receiveBefore(ctx, other, nil)
	}
	defer endTransfer()
	if info, err := s.config.LFS.Stat(ctx, repository, object.ID); err == nil && info.Object == object {
		return nil
	}
	if hasAnyCopy(copies) {
		return s.downloadLFS(ctx, repository, object, copies[0].address)
	}
	if s.restoreFromTrash(ctx, repository, object.ID) {
		return nil
	}
	return fmt.Errorf("%w: no reachable replica has LFS object %s", ErrUnavailable, object.ID)
}

// downloadLFS replaces the local copy with the first valid one from preferred or
// another peer. Trying the others gets past a corrupt copy.
func (s *Service) downloadLFS(ctx context.Context, repository string, object blobstore.Object, preferred peer.Address) error {
	sources := s.getCluster().peers
	if index := slices.Index(sources, preferred); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	failures := fmt.Errorf("no peer supplied LFS object %s", object.ID)
	for _, source := range sources {
		err := s.pullLFS(ctx, source, repository, object, s.isDeltaWorthwhile(source.Name, object.Size))
		if err == nil {
			s.counters.repairedBytes.Add(uint64(object.Size))
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
