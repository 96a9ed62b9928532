package gitsync

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/internal/storage/gitstore"
)

// CheckGit scrubs a repository and fetches its absent roots. It counts the corrupt packs and the fetched roots.
func (r *Replicator) CheckGit(ctx context.Context, name string, shouldHash bool) (corruptCount, fetchedCount int, _ error) {
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return corruptCount, fetchedCount, err
	}
	depth := gitstore.ScrubFiles
	if shouldHash {
		depth = gitstore.ScrubIDs
	}
	if corruptCount, err = r.ScrubGit(ctx, name, depth); err != nil {
		return corruptCount, fetchedCount, err
	}
	roots, _, err := r.catalog.readRoots(name)
	if err := errors.Join(err, r.ingester.IngestOutbox(ctx)); err != nil {
		return corruptCount, fetchedCount, err
	}
	absent := repository.listAbsent(roots)
	err = r.fetchRoots(ctx, repository, absent)
	fetchedCount = len(absent) - len(repository.listAbsent(absent))
	return corruptCount, fetchedCount, err
}

// recheckGit restores from the outbox what it can after objects were removed,
// and has the refs checked before they are served again.
func (r *Replicator) recheckGit(ctx context.Context, repository *gitRepository) error {
	r.ingester.outbox.needsRewind.Store(true)
	repository.invalidate()
	return r.ingester.IngestOutbox(ctx)
}

// PruneGit deletes the unreachable objects that are older than gracePeriod. raiseEpoch raises the GC epoch.
// A push that commits meanwhile may reuse an
// object that the prune drops. A large one cannot count this replica until the
// prune has ended (see confirmObjects), and a small one stays in the outbox and
// is ingested again.
func (r *Replicator) PruneGit(ctx context.Context, name string, gracePeriod time.Duration, raiseEpoch func(context.Context) error) (prunedCount int, _ error) {
	// The prune needs every root. Fetching them first keeps pushes from waiting for that.
	if err := r.RepairGit(ctx, name); err != nil {
		return 0, err
	}
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return 0, err
	}
	if err := repository.pruneSlot.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer repository.pruneSlot.Release(1)
	r.ingester.outbox.trimMutex.Lock()
	defer r.ingester.outbox.trimMutex.Unlock()

	if err := raiseEpoch(ctx); err != nil {
		return 0, err
	}
	// A replayed provisional push enters the state before it leaves the journal,
	// so in this order at least one of the two reads sees it.
	extra, err := r.catalog.ListExtraRoots(name)
	if err != nil {
		return 0, err
	}
	roots, _, err := r.catalog.readRoots(name)
	if err != nil {
		return 0, err
	}
	if err := r.fetchRoots(ctx, repository, roots); err != nil {
		return 0, err
	}
	prunedCount, err = repository.Prune(ctx, append(roots, extra.Git...), gracePeriod)
	if prunedCount == 0 && err == nil {
		return 0, nil
	}
	return prunedCount, errors.Join(err, r.recheckGit(ctx, repository))
}

// scrubAfterFailedReads scrubs each repository in which a read has failed. A
// false alarm is an error, so that the job backs off.
func (r *Replicator) scrubAfterFailedReads(ctx context.Context) error {
	return r.state.ForEachRepository(func(name string) error {
		repository, err := r.catalog.openGitRepository(name)
		if err != nil || !repository.TakeFailedRead() {
			return err
		}
		corruptCount, err := r.ScrubGit(ctx, name, gitstore.ScrubChecksums)
		if err == nil && corruptCount == 0 {
			corruptCount, err = r.ScrubGit(ctx, name, gitstore.ScrubIDs)
		}
		if err == nil && corruptCount == 0 {
			return errors.New("a read failed, but no pack is corrupt")
		}
		return err
	})
}

// ScrubGit verifies a repository's packs, and returns how many were corrupt.
// Their damaged objects are dropped, so that repair fetches them again.
func (r *Replicator) ScrubGit(ctx context.Context, name string, depth gitstore.ScrubDepth) (corruptCount int, err error) {
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return 0, err
	}
	report, err := repository.ScrubToDepth(ctx, depth)
	if len(report.CorruptPacks) > 0 {
		r.CorruptPackCount.Add(uint64(len(report.CorruptPacks)))
		r.logger.Error("found corrupt Git packs", "repository", name, "packs", report.CorruptPacks, "dropped_objects", report.DroppedObjectCount)
		err = errors.Join(err, r.recheckGit(ctx, repository))
	}
	return len(report.CorruptPacks), err
}
