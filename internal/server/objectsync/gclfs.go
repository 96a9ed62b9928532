package objectsync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// formatTrashNamespace names where a replica's garbage collection keeps objects
// between choosing and deleting them.
func formatTrashNamespace(repository, replica string) string { return repository + "@trash-" + replica }

// restoreFromTrash copies back an object that a running or interrupted garbage
// collection has set aside in the local store, or returns errNoSource.
// The trash keeps its copy: a move in S3 is a copy and a delete, and the
// collector's delete of the original may be yet to come.
func (s *Service) restoreFromTrash(ctx context.Context, repository string, id blobstore.ID) error {
	for _, replica := range s.storeIDs.listSharing(s.config.Name) {
		if err := s.copyIntoStore(ctx, s.config.LFS, formatTrashNamespace(repository, replica), repository, id); !errors.Is(err, errNoSource) {
			return err
		}
	}
	return errNoSource
}

// mayHavePendingDelete reports whether the store may still delete the original of an object that a failed or
// crashed collection left in the trash. Until then the trash keeps it, since a push may refer to it first.
func (s *Service) mayHavePendingDelete(trashed blobstore.Info) bool {
	delay := s.config.LFS.GetMaxDeleteDelay()
	return delay > 0 && time.Since(trashed.ModifiedAt) < delay
}

// restoreAbandonedTrash undoes the moves of a collection of this replica's that
// failed or crashed.
func (s *Service) restoreAbandonedTrash(ctx context.Context, repository string) error {
	if !s.collectMutex.TryLock() {
		return nil
	}
	defer s.collectMutex.Unlock()
	store, trash := s.config.LFS, formatTrashNamespace(repository, s.config.Name)
	for info, err := range store.List(ctx, trash) {
		if err != nil {
			return err
		}
		if !s.mayHavePendingDelete(info) {
			err = store.Move(ctx, trash, repository, info.ID)
		} else if _, err = store.Stat(ctx, repository, info.ID); errors.Is(err, blobstore.ErrNotFound) {
			err = s.copyIntoStore(ctx, store, trash, repository, info.ID)
		}
		if err != nil && !errors.Is(err, blobstore.ErrNotFound) && !errors.Is(err, errNoSource) {
			return err
		}
	}
	return nil
}

// collectLFS moves candidates to the trash, raises the epoch, and deletes those
// that are still unreferenced. A push that saw a candidate before the move has
// by then either recorded it or lost its comparison, and one that looks later
// does not find it. That needs no lock between replicas that share a store.
func (c collection) collectLFS(ctx context.Context) error {
	if err := c.service.checkStoreIsExclusive(ctx); err != nil {
		return err
	}
	store, trash := c.service.config.LFS, formatTrashNamespace(c.repository, c.service.config.Name)
	hasPendingDelete := map[blobstore.ID]bool{}
	for info, err := range store.List(ctx, trash) {
		if err != nil {
			return err
		}
		hasPendingDelete[info.ID] = c.service.mayHavePendingDelete(info)
	}
	moveErr := c.visitListing(ctx, store.List(ctx, c.repository), time.Now().Add(-c.gracePeriod), func(object blobstore.Object, isReferenced bool) error {
		if isReferenced || hasPendingDelete[object.ID] {
			return nil
		}
		err := store.Move(ctx, c.repository, trash, object.ID)
		if err != nil {
			hasPendingDelete[object.ID] = true
		}
		return err
	})
	// The trash may also hold what an interrupted collection left.
	if err := c.raiseEpoch(ctx); err != nil {
		return errors.Join(moveErr, err)
	}
	deleteErr := c.visitListing(ctx, store.List(ctx, trash), time.Time{}, func(object blobstore.Object, isReferenced bool) error {
		if hasPendingDelete[object.ID] {
			return nil
		}
		if isReferenced {
			return store.Move(ctx, trash, c.repository, object.ID)
		}
		if err := store.Delete(ctx, trash, object.ID); err != nil {
			return err
		}
		c.report.LFSObjectCount++
		c.report.LFSByteCount += object.Size
		return nil
	})
	return errors.Join(moveErr, deleteErr, c.service.releaseStaleCharges(ctx, c.repository))
}

// visitListing calls visit for each listed object that is not newer than cutoff,
// or for all if cutoff is zero. An object that has vanished is no error.
func (c collection) visitListing(ctx context.Context, listing iter.Seq2[blobstore.Info, error], cutoff time.Time, visit func(object blobstore.Object, isReferenced bool) error) error {
	var batch []blobstore.Object
	visitBatch := func() error {
		referenced, err := c.findReferenced(ctx, batch)
		if err != nil {
			return err
		}
		for _, object := range batch {
			if err := visit(object, referenced[object.ID]); err != nil && !errors.Is(err, blobstore.ErrNotFound) {
				return err
			}
		}
		batch = nil
		return nil
	}
	for info, err := range listing {
		if err == nil && (cutoff.IsZero() || !info.ModifiedAt.After(cutoff)) {
			if batch = append(batch, info.Object); len(batch) == lfsBatchSize {
				err = visitBatch()
			}
		}
		if err != nil {
			return err
		}
	}
	return visitBatch()
}

// findReferenced returns those of objects that have a record, or that are pinned
// at a replica that uses the local store. Records are read again after the pins,
// because a replayed provisional push gains its records and then drops its pins.
func (c collection) findReferenced(ctx context.Context, objects []blobstore.Object) (map[blobstore.ID]bool, error) {
	referenced := map[blobstore.ID]bool{}
	for _, find := range []func(context.Context, []blobstore.Object) ([]blobstore.ID, error){c.findRecorded, c.findPinned, c.findRecorded} {
		if len(objects) == 0 {
			break
		}
		ids, err := find(ctx, objects)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			referenced[id] = true
		}
		objects = selectByIndex(objects, func(index int) bool { return !referenced[objects[index].ID] })
	}
	return referenced, nil
}

// findRecorded includes the awaited objects.
func (c collection) findRecorded(_ context.Context, objects []blobstore.Object) (ids []blobstore.ID, err error) {
	keys := state.RepositoryKeys(c.repository)
	err = c.database.Read(func(view *state.View) error {
		for _, object := range objects {
			if keys.LFSObject(object.ID).GetVersion(view) != 0 || keys.AwaitedLFSObject(object.ID).GetVersion(view) != 0 {
				ids = append(ids, object.ID)
			}
		}
		return nil
	})
	return ids, err
}

func (c collection) findPinned(ctx context.Context, objects []blobstore.Object) ([]blobstore.ID, error) {
	s, request := c.service, findLFSRequest{Repository: c.repository, Objects: objects}
	pinned, err := s.handleFindPinned(ctx, s.config.Name, request)
	if err != nil {
		return nil, err
	}
	storeID, err := s.config.LFS.GetID(ctx)
	if err != nil {
		return nil, err
	}
	for _, address := range s.getCluster().peers {
		if peerStoreID := s.storeIDs.get(address.Name); peerStoreID != storeID && peerStoreID != "" {
			continue
		}
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		pinnedByPeer, err := callPeer[[]blobstore.ID](queryCtx, s, address, pathFindPinned, request)
		cancel()
		if err == nil {
			// The replay of a push that the peer has just unpinned may not be applied here yet.
			err = c.database.ReadBarrier(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("replica %s may share this LFS store, so it must be asked about provisional pushes: %w", address.Name, err)
		}
		pinned = append(pinned, pinnedByPeer...)
	}
	return pinned, nil
}

// handleFindPinned returns those of the objects that are leased here or belong
// to one of this replica's provisional pushes.
func (s *Service) handleFindPinned(_ context.Context, _ string, request findLFSRequest) ([]blobstore.ID, error) {
	roots, err := s.listExtraRoots(request.Repository)
	if err != nil {
		return nil, err
	}
	isRoot := make(map[blobstore.ID]bool, len(roots.LFS))
	for _, id := range roots.LFS {
		isRoot[id] = true
	}
	var pinned []blobstore.ID
	for _, object := range request.Objects {
		if expiry, _ := s.leases.GetIfPresent(objectKey{request.Repository, object.ID}); isRoot[object.ID] || time.Now().Before(expiry) {
			pinned = append(pinned, object.ID)
		}
	}
	return pinned, nil
}
