package gitstore

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/durable"
)

// Prune drops the objects that neither roots nor any object committed within
// gracePeriod reach, and returns how many. It rewrites the whole repository into one pack.
//
// Pushes continue meanwhile. If one of them comes to depend on an object that was
// about to be dropped, Prune drops nothing. gracePeriod must exceed the time from
// an Incoming's Commit to the moment when its objects are among the roots.
func (r *Repository) Prune(ctx context.Context, roots []oid.ID, gracePeriod time.Duration) (int, error) {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	r.setPruneGuard(make(idSet))
	defer r.setPruneGuard(nil)
	if err := r.Flush(); err != nil {
		return 0, err
	}
	inputs := r.getPacks()
	youngPacks, err := selectYoungPacks(inputs, time.Now().Add(-gracePeriod))
	if err != nil || len(youngPacks) == len(inputs) {
		return 0, wrapStorageError(err)
	}
	for _, root := range roots {
		if _, isFound := locateInPacks(inputs, root); !isFound {
			return 0, &MissingObjectError{ID: root} // What it reaches is unknown, so nothing is safe to drop.
		}
	}
	if err := r.checkSpaceForCopy(inputs); err != nil {
		return 0, err
	}
	if err := r.abandonDetachedPacks(); err != nil { // The roots are complete without them.
		return 0, wrapStorageError(err)
	}
	stem, file, err := r.rewritePacks(ctx, inputs, []string{"--revs"}, streamIDs(roots, youngPacks))
	if err != nil {
		return 0, err
	}
	defer r.removePackFiles(stem)
	return r.installPrunedPack(stem, file, inputs)
}

func (r *Repository) setPruneGuard(guard idSet) {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	r.pruneGuard = guard
}

// selectYoungPacks returns the packs from the first one that was written after cutoff.
func selectYoungPacks(packs []*storedPack, cutoff time.Time) ([]*storedPack, error) {
	for index, stored := range packs {
		if writeTime, err := stored.getWriteTime(); err != nil || writeTime.After(cutoff) {
			return packs[index:], err
		}
	}
	return nil, nil
}

// installPrunedPack replaces inputs with file, unless that drops nothing or drops a guarded object.
func (r *Repository) installPrunedPack(temporaryStem string, file *pack.File, inputs []*storedPack) (int, error) {
	dropped := make(idSet)
	err := visitIDs(inputs, func(id oid.ID) error {
		if _, isKept := file.FindOffset(id); !isKept {
			dropped.add(id)
		}
		return nil
	})
	if err != nil || len(dropped) == 0 {
		return 0, wrapStorageError(err)
	}
	isInstalled, err := r.installUnlessGuarded(temporaryStem, file, inputs, dropped)
	if !isInstalled {
		return 0, wrapStorageError(err)
	}
	// The mirror changes first, so that git never sees a ref without its object.
	err = r.dropDanglingRefs()
	r.removeMergeInputs(inputs)
	return len(dropped), errors.Join(err, wrapStorageError(durable.SyncPaths(r.getPath(packDirectory))))
}

func (r *Repository) installUnlessGuarded(temporaryStem string, file *pack.File, inputs []*storedPack, dropped idSet) (bool, error) {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	for id := range r.pruneGuard {
		if dropped.has(id) {
			r.logger.Info("prune is skipped because a concurrent push references an unreachable object", "object", id)
			return false, nil
		}
	}
	if err := r.installMergedPack(temporaryStem, file, inputs); err != nil {
		return false, err
	}
	r.resetHistory()
	return true, nil
}
