package objectsync

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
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
	if time.Now().Before(s.notes.get().NextCollection) || !status.HasQuorum || !status.IsCaughtUp || status.IsRecoveryPending {
		return nil
	}
	s.updateNotes(func(next *notes) { next.NextCollection = time.Now().Add(collectionInterval) })
	// A repository without refs may be receiving an import, whose uploads can take weeks.
	report, err := s.collectRepositories(ctx, DefaultGracePeriod, s.hasRefs)
	s.logger.Info("collected garbage", "git_objects", report.GitObjectCount, "lfs_objects", report.LFSObjectCount, "lfs_bytes", report.LFSByteCount)
	return err
}

// CollectGarbage deletes this replica's objects that are older than gracePeriod
// and that neither the state nor a provisional push refers to. It needs a
// majority. After an error, the report counts what was deleted nevertheless.
func (s *Service) CollectGarbage(ctx context.Context, gracePeriod time.Duration) (api.ReplicaCollection, error) {
	ctx, cancel := s.cancelOnClose(ctx)
	defer cancel()
	return s.collectRepositories(ctx, gracePeriod, func(string) bool { return true })
}

func (s *Service) hasRefs(repository string) (hasRefs bool) {
	err := s.config.State.Read(func(view *state.View) error {
		hasRefs = !state.RepositoryKeys(repository).Refs("").IsEmpty(view)
		return nil
	})
	return hasRefs && err == nil
}

func (s *Service) collectRepositories(ctx context.Context, gracePeriod time.Duration, isSelected func(repository string) bool) (report api.ReplicaCollection, err error) {
	s.collectMutex.Lock()
	defer func() {
		s.collectMutex.Unlock()
		if err != nil {
			s.lfsSweeps.notify() // It restores the trash.
		}
	}()
	report = api.ReplicaCollection{Name: s.config.Name}
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return report, err
	}
	if err := database.ReadBarrier(ctx); err != nil {
		return report, err
	}
	report.AbandonedUploadCount, err = s.config.LFS.DeleteAbandonedUploads(ctx, time.Now().Add(-max(gracePeriod, minAbandonedAge)))
	err = errors.Join(err, s.forEachRepository(func(name string) error {
		if !isSelected(name) {
			return nil
		}
		resume, err := s.PostponeCollections(ctx)
		if err != nil {
			return err
		}
		resume()
		collection := collection{service: s, database: database, repository: name, gracePeriod: gracePeriod, report: &report}
		return errors.Join(collection.collectLFS(ctx), collection.collectGit(ctx))
	}))
	return report, err
}

// PostponeCollections keeps this replica from starting to collect a repository until resume is called. Work that
// restarts after each new GC epoch calls it in order to finish. Callers and collections take turns, and it never waits
// for a running collection. "causald gc" waits for every replica, so this also delays the next run on the others.
func (s *Service) PostponeCollections(ctx context.Context) (resume func(), err error) {
	if err := s.collectionGate.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { s.collectionGate.Release(1) }, nil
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
	if prunedCount == 0 && err == nil {
		return nil
	}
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
