package gitstore

import (
	"context"
	"errors"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxBatchBytes bounds the encoding of one commit. It holds about 100,000 new LFS pointers.
	maxBatchBytes = 24 << 20
	// maxBatchObjectBytes, times maxExpectedCompression, bounds an object that is read into memory.
	maxBatchObjectBytes = 4 << 20
)

// batchKind is what a cached batch has of the object that its key names.
type batchKind uint8

const (
	// batchOfCommit has what a commit introduces over its parents, as deltas on their objects. It
	// depends on nothing but the commit, so every fetch that sends the commit can copy it.
	batchOfCommit batchKind = iota
	batchOfCommitWithoutBlobs
	batchOfCommitWithSmallBlobs
	// batchOfWholeObject has one tree or blob that is not a delta.
	batchOfWholeObject
)

type batchKey struct {
	id oid.ID
	// snapshotBase, unless zero, takes the place of the parents of the commit id.
	snapshotBase oid.ID
	kind         batchKind
}

// getBatchByteCount weighs a cached batch. nil records that the batch exceeds maxBatchBytes.
func getBatchByteCount(batch *sharedBatch) int {
	if batch == nil {
		return 0
	}
	return batch.GetByteCount()
}

// getBatch returns the batch of an object that is known to be present, or ErrPackTooLarge. Concurrent
// calls with one key share one encoding.
func (r *Repository) getBatch(ctx context.Context, key batchKey) (batch *sharedBatch, err error) {
	batch, isCached := r.caches.batches.GetIfPresent(key)
	if !isCached {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		// Other fetches wait for the result, so the end of this one must not cancel it.
		loader := otter.LoaderFunc[batchKey, *sharedBatch](r.loadBatch)
		batch, err = r.caches.batches.Get(context.WithoutCancel(ctx), key, loader)
	}
	if err == nil && batch == nil {
		return nil, ErrPackTooLarge
	}
	return batch, err
}

func (r *Repository) loadBatch(ctx context.Context, key batchKey) (*sharedBatch, error) {
	batch, err := r.encodeBatch(ctx, func(walk *introductionWalk) error {
		if key.kind == batchOfWholeObject {
			return r.visitWholeObject(key.id, walk.visit)
		}
		walk.omitsBlobs, walk.keepsSmallBlobs = key.kind != batchOfCommit, key.kind == batchOfCommitWithSmallBlobs
		if !key.snapshotBase.IsZero() {
			return walk.walkSnapshot(key.id, key.snapshotBase)
		}
		return walk.walkCommit(key.id)
	})
	if errors.Is(err, ErrPackTooLarge) {
		return nil, nil
	}
	return batch, err
}

func (r *Repository) visitWholeObject(id oid.ID, visit func(introducedObject) error) (err error) {
	whole := introducedObject{id: id}
	whole.objectType, err = r.GetType(id)
	if err == nil && whole.objectType == object.TypeTree {
		whole.content, err = r.readTree(id)
	}
	if err != nil {
		return err
	}
	return visit(whole)
}

// encodeBatch returns the objects that runWalk visits. It holds a slot for this batch only, so a fetch
// of many uncached commits takes turns with the others, and one of cached commits waits for none.
func (r *Repository) encodeBatch(ctx context.Context, runWalk func(*introductionWalk) error) (*sharedBatch, error) {
	if err := r.store.packBuildSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.store.packBuildSlots.Release(1)
	batch := &sharedBatch{}
	walk := r.newIntroductionWalk(ctx, func(introduced introducedObject) error {
		entry, err := r.encodeEntry(introduced, min(maxBatchObjectBytes, maxBatchBytes-batch.GetByteCount()))
		if err != nil {
			return err
		}
		batch.Add(introduced.id, entry)
		if batch.GetByteCount() > maxBatchBytes {
			return ErrPackTooLarge
		}
		return nil
	})
	if err := runWalk(walk); err != nil {
		return nil, err
	}
	batch.Compact()
	return batch, nil
}
