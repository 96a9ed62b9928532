package objectsync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/blobstore"
	"causal.example/causal/internal/state"
)

const (
	// DefaultGracePeriod is how long an unreferenced object is kept, so that an
	// interrupted push need not upload it again. Safety does not depend on it.
	DefaultGracePeriod = 24 * time.Hour

	collectionInterval    = 7 * 24 * time.Hour
	scheduleCheckInterval = 10 * time.Minute
	// minAbandonedAge keeps a short grace period from aborting running uploads.
	minAbandonedAge = 24 * time.Hour
)

func (s *Service) collectGarbageIfDue(ctx context.Context) error {
	status := s.getStatus()
	if time.Now().Before(s.notes.get().NextCollection) || !status.HasQuorum || !status.IsCaughtUp {
		return nil
	}
	s.updateNotes(func(next *notes) { next.NextCollection = time.Now().Add(collectionInterval) })
	report, err := s.CollectGarbage(ctx, DefaultGracePeriod)
	s.logger.Info("collected garbage", "git_objects", report.GitObjectCount, "lfs_objects", report.LFSObjectCount, "lfs_bytes", report.LFSByteCount)
	return err
}

// CollectGarbage deletes this replica's objects that are older than gracePeriod
// and that neither the state nor a provisional push refers to. It needs a
// majority. After an error, the report counts what was deleted nevertheless.
func (s *Service) CollectGarbage(ctx context.Context, gracePeriod time.Duration) (api.ReplicaCollection, error) {
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	report := api.ReplicaCollection{Name: s.config.Name}
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return report, err
	}
	if err := database.ReadBarrier(ctx); err != nil {
		return report, err
	}
	report.AbandonedUploadCount, err = s.config.LFS.DeleteAbandonedUploads(ctx, time.Now().Add(-max(gracePeriod, minAbandonedAge)))
	err = errors.Join(err, s.forEachRepository(func(name string) error {
		collection := collection{service: s, database: database, repository: name, gracePeriod: gracePeriod, report: &report}
		return errors.Join(collection.collectLFS(ctx), collection.collectGit(ctx))
	}))
	return report, err
}

// collection is one garbage collection of one repository.
type collection struct {
	service     *Service
	database    *state.Database
	repository  string
	gracePeriod time.Duration
	report      *api.ReplicaCollection
}

// raiseEpoch makes every push that began before the call either part of local
// state or unable to commit without confirming its objects again.
func (c collection) raiseEpoch(ctx context.Context) error {
	_, err := c.database.Update(ctx, func(txn *state.Txn) error {
		state.RepositoryKeys(c.repository).GCEpoch().Put(txn, state.Marker{})
		return nil
	})
	return err
}

func (s *Service) listExtraRoots(repository string) (Roots, error) {
	if list := s.extraRoots.Load(); list != nil {
		return (*list)(repository)
	}
	return Roots{}, nil
}

// collectGit prunes the Git store. A push that commits meanwhile may reuse an
// object that the prune drops. A large one cannot count this replica until the
// prune has ended (see confirmObjects), and a small one stays in the outbox and
// is ingested again.
func (c collection) collectGit(ctx context.Context) error {
	s := c.service
	// The prune needs every root. Fetching them first keeps pushes from waiting for that.
	if err := s.repairGit(ctx, c.repository); err != nil {
		return err
	}
	repository, err := s.openGitRepository(c.repository)
	if err != nil {
		return err
	}
	if err := repository.pruneSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer repository.pruneSlot.Release(1)
	s.outbox.trimMutex.Lock()
	defer s.outbox.trimMutex.Unlock()

	if err := c.raiseEpoch(ctx); err != nil {
		return err
	}
	// A replayed provisional push enters the state before it leaves the journal,
	// so in this order at least one of the two reads sees it.
	extra, err := s.listExtraRoots(c.repository)
	if err != nil {
		return err
	}
	roots, _, err := s.readRoots(c.repository)
	if err != nil {
		return err
	}
	if err := s.fetchRoots(ctx, repository, roots); err != nil {
		return err
	}
	prunedCount, err := repository.Prune(ctx, append(roots, extra.Git...), c.gracePeriod)
	c.report.GitObjectCount += prunedCount
	return errors.Join(err, s.recheckGit(ctx, repository))
}

// recheckGit restores from the outbox what it can after objects were removed,
// and has the refs checked before they are served again.
func (s *Service) recheckGit(ctx context.Context, repository *gitRepository) error {
	s.outbox.needsRewind.Store(true)
	repository.invalidate()
	return s.ingestOutbox(ctx)
}

// formatTrashNamespace names where a replica's garbage collection keeps objects
// between choosing and deleting them.
func formatTrashNamespace(repository, replica string) string { return repository + "@trash-" + replica }

// restoreFromTrash takes back an object that a running or interrupted garbage
// collection has set aside in the local store, and reports whether there was one.
func (s *Service) restoreFromTrash(ctx context.Context, repository string, id blobstore.ID) bool {
	return slices.ContainsFunc(s.storeIDs.listSharing(s.config.Name), func(replica string) bool {
		return s.config.LFS.Move(ctx, formatTrashNamespace(repository, replica), repository, id) == nil
	})
}

// collectLFS moves candidates to the trash, raises the epoch, and deletes those
// that are still unreferenced. A push that saw a candidate before the move has
// by then either recorded it or lost its comparison, and one that looks later
// does not find it. That needs no lock between replicas that share a store.
func (c collection) collectLFS(ctx context.Context) error {
	store, trash := c.service.config.LFS, formatTrashNamespace(c.repository, c.service.config.Name)
	moveErr := c.visitListing(ctx, store.List(ctx, c.repository), time.Now().Add(-c.gracePeriod), func(object blobstore.Object, isReferenced bool) error {
		if isReferenced {
			return nil
		}
		return store.Move(ctx, c.repository, trash, object.ID)
	})
	// The trash may also hold what an interrupted collection left.
	if err := c.raiseEpoch(ctx); err != nil {
		return errors.Join(moveErr, err)
	}
	return errors.Join(moveErr, c.visitListing(ctx, store.List(ctx, trash), time.Time{}, func(object blobstore.Object, isReferenced bool) error {
		if isReferenced {
			return store.Move(ctx, trash, c.repository, object.ID)
		}
		if err := store.Delete(ctx, trash, object.ID); err != nil {
			return err
		}
		c.report.LFSObjectCount++
		c.report.LFSByteCount += object.Size
		return nil
	}))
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

func (c collection) findRecorded(_ context.Context, objects []blobstore.Object) (ids []blobstore.ID, err error) {
	recorded, err := c.service.readLFSRecords(c.repository, objects)
	for _, object := range recorded {
		if object.Size != unknownSize {
			ids = append(ids, object.ID)
		}
	}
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
