package lfssync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// Repairer copies given objects that the local store lacks or has damaged.
type Repairer struct {
	// CorruptLFSCount counts the copies that have failed a scrub.
	CorruptLFSCount atomic.Uint64

	local   *lfslocal.Store
	fetcher *lfsfetch.Fetcher
	locator *Locator
	jobs    *background.Runner
	logger  *slog.Logger
	// sweeps wakes the Sweeper, which retries what has failed here.
	sweeps background.Signal

	runningScrubs sync.Map // lfsrecord.Key -> struct{}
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
	if err = r.FetchLFS(ctx, lfsfetch.PriorityAtRisk, repository, []blobstore.Object{object}); err == nil {
		return true, nil
	}
	r.sweeps.Notify()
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

// FetchLFS copies from peers those of at most BatchSize objects that the
// local store lacks. It tries them all, and returns the first failure.
func (r *Repairer) FetchLFS(ctx context.Context, priority lfsfetch.Priority, repository string, objects []blobstore.Object) error {
	absent, err := r.local.ListAbsentLFS(ctx, repository, objects)
	if err != nil {
		return err
	}
	// If too few replicas answer, the objects that were not found fail below.
	search, _ := r.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: absent}, hasAnyCopy)
	unlocated, err := r.fetcher.FetchLocated(ctx, priority, repository, absent, search.Copies)
	if err == nil && len(unlocated) > 0 {
		return fmt.Errorf("fetch %d of %d LFS objects: %w: no reachable replica has LFS object %s",
			len(unlocated), len(absent), peerset.ErrUnavailable, unlocated[0].ID)
	}
	return err
}
