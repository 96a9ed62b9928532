package purge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

const (
	pathErase = "/purge/v1/erase"
	// eraseTimeout is how long a purge waits for a replica's confirmation.
	eraseTimeout = 10 * time.Second
	// eraseInterval is the time between a replica's checks for new tombstones.
	eraseInterval = time.Second
	// sharedStoreInterval replaces eraseInterval while the deletion waits for an admin.
	sharedStoreInterval = time.Minute
)

// Eraser deletes one replica's copies of purged objects.
type Eraser struct {
	database *state.Database
	lfs      *lfssync.Service
	journal  *pushjournal.Journal

	// slot guards erasedEpochs, which has by repository the version of PurgeEpoch up to which this process has
	// deleted all copies. It is not stored, since a crash can undo a deletion, and a disk can return with old files.
	slot         *semaphore.Weighted
	erasedEpochs map[string]uint64
}

// NewEraser returns an eraser that answers peers.
func NewEraser(database *state.Database, lfs *lfssync.Service, journal *pushjournal.Journal, network *peer.Network) *Eraser {
	e := &Eraser{database: database, lfs: lfs, journal: journal, slot: semaphore.NewWeighted(1), erasedEpochs: map[string]uint64{}}
	peer.HandleCall(network, pathErase, e.handleErase)
	return e
}

// Start deletes copies in the background, until runner stops.
func (e *Eraser) Start(runner *background.Runner) {
	runner.Spawn(func() {
		var nextAttempt time.Time
		runner.RunPeriodically(eraseInterval, "delete purged LFS objects", func() error {
			if time.Now().Before(nextAttempt) {
				return nil
			}
			err := e.eraseCopies(runner.GetContext())
			if errors.Is(err, lfslocal.ErrSharedStore) {
				nextAttempt = time.Now().Add(sharedStoreInterval)
			}
			return err
		})
	})
}

// eraseCopies covers every tombstone in the local state. It needs no majority.
func (e *Eraser) eraseCopies(ctx context.Context) error {
	if err := e.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.slot.Release(1)
	return e.database.ForEachRepository(func(repository string) error { return e.eraseRepository(ctx, repository) })
}

func (e *Eraser) eraseRepository(ctx context.Context, repository string) error {
	keys, erasedEpoch := state.RepositoryKeys(repository), e.erasedEpochs[repository]
	var epoch uint64
	isPurged := map[blobstore.ID]bool{}
	err := e.database.Read(func(view *state.View) error {
		if epoch = keys.PurgeEpoch().GetVersion(view); epoch == erasedEpoch {
			return nil
		}
		for tombstone := range keys.Tombstones().Scan(view) {
			if keys.Tombstone(tombstone.OID).GetVersion(view) > erasedEpoch {
				isPurged[tombstone.OID] = true
			}
		}
		return nil
	})
	if err == nil && len(isPurged) > 0 {
		err = e.deleteCopies(ctx, repository, isPurged)
	}
	if err == nil {
		e.erasedEpochs[repository] = epoch
	}
	return err
}

func (e *Eraser) deleteCopies(ctx context.Context, repository string, isPurged map[blobstore.ID]bool) error {
	e.lfs.Codec.Partials.Drop(func(key blobstore.PartialKey) bool { return key.Namespace == repository && isPurged[key.Object.ID] })
	journalErr := e.journal.DeleteLFSObjects(repository, func(id blobstore.ID) bool { return isPurged[id] })
	var deletions errgroup.Group
	deletions.SetLimit(lfslocal.ParallelStatCount)
	for id := range isPurged {
		e.lfs.ReleaseCharge(repository, id)
		deletions.Go(panics.Wrap(func() error { return e.lfs.DeleteCopies(ctx, repository, id) }))
	}
	return errors.Join(journalErr, deletions.Wait())
}

func (e *Eraser) handleErase(ctx context.Context, _ string, _ struct{}) (struct{}, error) {
	if err := e.database.ReadBarrier(ctx); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, e.eraseCopies(ctx)
}

// eraseEverywhere returns the members that have not confirmed the deletion within eraseTimeout.
func (s *Service) eraseEverywhere(ctx context.Context) []api.PendingReplica {
	ctx, cancel := context.WithTimeout(ctx, eraseTimeout)
	defer cancel()
	status := s.GetStatus()
	pending := make([]api.PendingReplica, len(status.Members))
	var calls sync.WaitGroup
	for index, member := range status.Members {
		calls.Go(func() {
			err := errors.New("it is unreachable")
			if member.Name == status.Name {
				// The cause may name server paths, so only the log gets it.
				if _, err = s.Eraser.handleErase(ctx, status.Name, struct{}{}); err != nil {
					s.Logger.Warn("cannot delete the copies of purged LFS objects", "error", err)
					if !errors.Is(err, lfslocal.ErrSharedStore) {
						err = errors.New("its log has the cause")
					}
				}
			} else if member.IsReachable {
				if err = s.Network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, pathErase, struct{}{}, new(struct{})); err != nil {
					s.Logger.Warn("a replica did not confirm a purge", "replica", member.Name, "error", err)
					err = errors.New("it failed or did not answer in time")
				}
			}
			if err != nil {
				pending[index] = api.PendingReplica{Name: member.Name, Error: err.Error()}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(pending, func(replica api.PendingReplica) bool { return replica.Name == "" })
}
