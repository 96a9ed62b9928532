package gitsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/timing"
)

// CheckGitDirectory returns a refusal if the Git directory is detached, or is older than the log and no peer can refill
// it. It may be a mount point without its volume, which would later hide the objects of a push.
func (r *Replicator) CheckGitDirectory() error {
	if !r.directories.HasOldGitDirectory() {
		return r.directories.CheckGitAttachment()
	}
	if r.directories.LacksGitRoots() {
		return r.directories.NewOldGitDirectoryError()
	}
	if len(r.peers.GetCluster().ListVotingPeers()) > 0 {
		return nil
	}
	return r.state.ForEachRepository(func(name string) error {
		if err := r.RepairGit(r.jobs.GetContext(), name); !errors.Is(err, gitstore.ErrMissingObject) {
			return err
		}
		return r.directories.NewOldGitDirectoryError()
	})
}

// gitRepairInterval is the time between checks of the refs that have changed.
const gitRepairInterval = 250 * time.Millisecond

// fullCheckInterval is the time between checks of all roots.
const fullCheckInterval = time.Hour

// EnsureObjects makes ids, with all that they reach, present in the local store.
// It ignores zero ids, and costs one lookup for each id that is present. The
// error matches gitstore.ErrMissingObject if the peers lack an object too, and
// ErrUnavailable if they could not be asked.
func (r *Replicator) EnsureObjects(ctx context.Context, name string, ids ...oid.ID) error {
	return r.ensureObjects(ctx, name, ids, false)
}

// ensureObjects passes needsEveryMember to pullFromPeers.
func (r *Replicator) ensureObjects(ctx context.Context, name string, ids []oid.ID, needsEveryMember bool) error {
	repository, err := r.catalog.openGitRepository(name)
	if err != nil || len(repository.listAbsent(ids)) == 0 {
		return err
	}
	defer budget.Pause(ctx)()
	if ids, err = r.ingester.listUnreceived(ctx, repository, ids, false); len(ids) == 0 {
		return err
	}
	if !r.peers.GetStatus().HasQuorum {
		return fmt.Errorf("fetch Git object %s: %w", ids[0], peerset.ErrQuorumLost)
	}
	ctx, cancel := r.peers.CancelOnQuorumLoss(ctx)
	defer cancel()
	// The objects are often in a large push that is on its way, or in a pack that builds on one.
	r.jobs.Spawn(func() {
		defer cancel()
		for _, id := range ids {
			if r.ingester.waitForOutbox(ctx, gitObject{repository, id}, math.MaxUint64, false) != nil {
				return
			}
		}
	})
	err = r.pullFromPeers(ctx, repository, ids, needsEveryMember)
	if len(repository.listAbsent(ids)) == 0 {
		return nil
	}
	return err
}

// repairGitRepositories repairs each repository that shows a gap, or that has
// not been checked for fullCheckInterval.
func (r *Replicator) repairGitRepositories(ctx context.Context) error {
	return r.state.ForEachRepository(func(name string) error {
		repository, err := r.catalog.openGitRepository(name)
		if err != nil {
			return err
		}
		_, absent, err := r.refs.refreshRefs(ctx, repository)
		if err != nil {
			return err
		}
		completeAt := repository.completeAt.Load()
		hasGap := len(absent) > 0 || r.ingester.outbox.hasFailedPacks(name) || repository.substitute.Load() != nil
		if !hasGap && completeAt != nil && time.Since(*completeAt) < fullCheckInterval {
			return nil
		}
		return r.RepairGit(ctx, name)
	})
}

// RepairGit makes everything that local state names durable in the Git store.
func (r *Replicator) RepairGit(ctx context.Context, name string) error {
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return err
	}
	// Set first, so that an invalidation during the repair is not overwritten.
	repository.completeAt.Store(new(time.Now()))
	roots, sequence, err := r.catalog.readRoots(name)
	if err == nil {
		err = r.fetchRoots(ctx, repository, roots)
	}
	if !diskspace.IsFull(err) {
		repository.substitute.Store(nil)
	}
	repository.isRepaired.Store(err == nil || diskspace.IsFull(err))
	if err == nil {
		repository.lostRoots.Store(nil)
	} else {
		repository.lostRoots.Store(new(repository.listAbsent(roots)))
		repository.completeAt.Store(nil)
		sequence = 0
	}
	return errors.Join(err, r.ingester.retryFailedPacks(ctx, name, sequence))
}

func (r *Replicator) fetchRoots(ctx context.Context, repository *gitRepository, roots []oid.ID) error {
	if err := r.ingester.IngestOutbox(ctx); err != nil {
		return err
	}
	pullErr := r.pullRoots(ctx, repository, roots)
	if pullErr != nil && !diskspace.IsFull(pullErr) && r.patchCorruptPacks(ctx, repository) {
		r.ingester.advanceOutbox()
		pullErr = cmp.Or(r.ingester.IngestOutbox(ctx), r.pullRoots(ctx, repository, roots))
	}
	if err := repository.Flush(); err != nil {
		return err
	}
	return pullErr
}

// pullRoots goes on after a lost root, and returns the error of a loss only if there is no other.
func (r *Replicator) pullRoots(ctx context.Context, repository *gitRepository, roots []oid.ID) error {
	var lossErr, silentErr error
	for batch := range slices.Chunk(repository.listAbsent(roots), maxRequestIDCount) {
		err := r.pullFromPeers(ctx, repository, batch, true)
		switch _, isSilent := errors.AsType[*peerset.SilentHolderError](err); {
		case isSilent:
			silentErr = err
		case errors.Is(err, gitstore.ErrMissingObject):
			lossErr = err
		case err != nil:
			return err
		}
	}
	return cmp.Or(silentErr, lossErr)
}

// awaitSnapshotObjects is the state's SnapshotHook. An error discards the snapshot, so it waits out a failed link.
func (r *Replicator) awaitSnapshotObjects(ctx context.Context, rootsByRepository map[string][]oid.ID) error {
	const retryDelay = 2 * time.Second
	for {
		err := r.fetchSnapshotObjects(ctx, rootsByRepository)
		if !errors.Is(err, peerset.ErrUnavailable) || !timing.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func (r *Replicator) fetchSnapshotObjects(ctx context.Context, rootsByRepository map[string][]oid.ID) error {
	if _, err := r.peers.WaitForDatabase(ctx); err != nil {
		return err
	}
	for name, roots := range rootsByRepository {
		repository, err := r.catalog.openGitRepository(name)
		if err == nil {
			roots = removeDuplicates(roots)
			r.copyPacksIfEmpty(ctx, repository, roots)
			// A voter may be needed for a majority while the holder is down or its own disk is full. A learner asks again in CatchUp.
			err = r.TolerateLoss(r.fetchRoots(ctx, repository, roots), true)
		}
		if err != nil && !diskspace.IsFull(err) {
			return fmt.Errorf("repository %s: %w", name, err)
		}
	}
	return nil
}

// TolerateLoss lets a replica go on although every member lacks an object, or with ignoresSilent, every member
// that answered. Waiting would not bring it back, and if it is in an inline pack, that
// is still in the leader's outbox, which is part of a snapshot.
func (r *Replicator) TolerateLoss(err error, ignoresSilent bool) error {
	if _, isSilent := errors.AsType[*peerset.SilentHolderError](err); errors.Is(err, gitstore.ErrMissingObject) || isSilent && ignoresSilent {
		r.logger.Warn("going on without a Git object that no reachable replica has", "error", err)
		return nil
	}
	return err
}
