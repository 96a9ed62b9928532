package objectgc

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const pathFindPinned = "/objects/v1/lfs/pinned"

// collectLFS moves candidates to the trash, raises the epoch, and deletes those
// that are still unreferenced. A push that saw a candidate before the move has
// by then either recorded it or lost its comparison, and one that looks later
// does not find it. That needs no lock between replicas that share a store.
func (c collection) collectLFS(ctx context.Context) error {
	if err := c.collector.local.CheckStoreIsExclusive(ctx); err != nil {
		return err
	}
	store, trash := c.collector.blobs, lfslocal.FormatTrashNamespace(c.repository, c.collector.name)
	hasPendingDelete := map[blobstore.ID]bool{}
	for info, err := range store.List(ctx, trash) {
		if err != nil {
			return err
		}
		hasPendingDelete[info.ID] = c.collector.local.MayHavePendingDelete(info)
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
	return errors.Join(moveErr, deleteErr, c.collector.quotas.ReleaseStaleCharges(ctx, c.repository))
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
			if batch = append(batch, info.Object); len(batch) == lfsrecord.BatchSize {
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
		objects = lfsrecord.SelectByIndex(objects, func(index int) bool { return !referenced[objects[index].ID] })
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
	s, request := c.collector, lfssync.FindLFSRequest{Repository: c.repository, Objects: objects}
	pinned, err := s.handleFindPinned(ctx, s.name, request)
	if err != nil {
		return nil, err
	}
	storeID, err := s.blobs.GetID(ctx)
	if err != nil {
		return nil, err
	}
	for _, address := range s.peers.GetCluster().Peers {
		if s.peers.GetCluster().IsCache(address.Name) {
			continue // It shares no store, also if its store id is unknown.
		}
		if peerStoreID := s.stores.GetStoreID(address.Name); peerStoreID != storeID && peerStoreID != "" {
			continue
		}
		queryCtx, cancel := context.WithTimeout(ctx, peerset.QueryTimeout)
		pinnedByPeer, err := peerset.Call[[]blobstore.ID](queryCtx, s.peers, address, pathFindPinned, request)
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
func (c *Collector) handleFindPinned(_ context.Context, _ string, request lfssync.FindLFSRequest) ([]blobstore.ID, error) {
	roots, err := c.catalog.ListExtraRoots(request.Repository)
	if err != nil {
		return nil, err
	}
	isRoot := sets.FromSlice(roots.LFS)
	var pinned []blobstore.ID
	for _, object := range request.Objects {
		if isRoot[object.ID] || c.confirmer.IsLeased(request.Repository, object.ID) {
			pinned = append(pinned, object.ID)
		}
	}
	return pinned, nil
}
