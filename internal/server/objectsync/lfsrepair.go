package objectsync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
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
	search, _ := s.locateLFS(ctx, findLFSRequest{Repository: repository, Objects: absent}, hasAnyCopy)
	unlocated, err := s.fetchLocatedLFS(ctx, repository, absent, search.copies)
	if err == nil && len(unlocated) > 0 {
		return fmt.Errorf("fetch %d of %d LFS objects: %w: no reachable replica has LFS object %s",
			len(unlocated), len(absent), ErrUnavailable, unlocated[0].ID)
	}
	return err
}

// errNoSource is the result of fetchObject for an object that it has nowhere to copy from.
var errNoSource = errors.New("the LFS object has no known copy")

// fetchLocatedLFS fetches each of absent, given its copies. It returns the objects that have no source, and the
// first failure among the others.
func (s *Service) fetchLocatedLFS(
	ctx context.Context, repository string, absent []blobstore.Object, copies [][]lfsCopy,
) (unlocated []blobstore.Object, _ error) {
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
	unlocated = selectByIndex(absent, func(index int) bool { return errors.Is(failures[index], errNoSource) })
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil || errors.Is(err, errNoSource) }); len(failures) > 0 {
		return unlocated, fmt.Errorf("fetch %d of %d LFS objects: %w", len(failures), len(absent), failures[0])
	}
	return unlocated, nil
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
	if !hasAnyCopy(copies) {
		return s.restoreLocalCopy(ctx, repository, object.ID)
	}
	if s.copyFromPreviousStore(ctx, repository, object.ID) == nil {
		return nil
	}
	return s.downloadLFS(ctx, repository, object, copies[0].address)
}

// restoreLocalCopy puts an object into the local store without a peer, or returns errNoSource.
func (s *Service) restoreLocalCopy(ctx context.Context, repository string, id blobstore.ID) error {
	if s.damageFilter.recheckCopy(ctx, repository, id) {
		return nil
	}
	if err := s.restoreFromTrash(ctx, repository, id); !errors.Is(err, errNoSource) {
		return err
	}
	return s.copyFromPreviousStore(ctx, repository, id)
}

// copyIntoStore copies an object of repository from a namespace of source. The error is errNoSource if it is
// absent or corrupt there.
func (s *Service) copyIntoStore(ctx context.Context, source blobstore.Store, namespace, repository string, id blobstore.ID) error {
	content, size, err := source.Open(ctx, namespace, id)
	if err == nil {
		defer content.Close()
		err = blobstore.PutObject(ctx, s.config.LFS, repository, blobstore.Object{ID: id, Size: size}, content)
	}
	if errors.Is(err, blobstore.ErrNotFound) || errors.Is(err, blobstore.ErrInvalidContent) {
		return errNoSource
	}
	return err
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
