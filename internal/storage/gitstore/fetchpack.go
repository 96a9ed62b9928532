package gitstore

import (
	"context"
	"errors"
	"io"
	"iter"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	// A chain of deltas restarts at the first anchor past maxThinDeltaDepth, or else at
	// maxFetchDeltaDepth. One object in anchorInterval is an anchor, by its ID, so that fetches that
	// start at different commits need the same few whole objects.
	maxFetchDeltaDepth = 2 * maxThinDeltaDepth
	anchorInterval     = 32
)

// FetchPack is a pack that is ready to be sent. The caller must call Close.
type FetchPack struct {
	assembly pack.Assembly
	// base, if not nil, precedes the entries of assembly.
	base   *clonePack
	memory memoryLease
}

// Write writes the pack.
func (p *FetchPack) Write(output io.Writer) error {
	if p.base != nil {
		return p.assembly.WriteAfter(p.base.data, p.base.index.GetByteCount(), output)
	}
	return p.assembly.Write(output)
}

// Close returns the pack's memory to the budget of all fetches.
func (p *FetchPack) Close() {
	p.memory.releaseBatches()
	p.assembly = pack.Assembly{}
}

// packContent selects the objects of a FetchPack.
type packContent struct {
	// commits are in parents-first order. The receiver has their other parents, or gets them in base.
	commits []oid.ID
	// snapshotBase, unless zero, is a commit that the receiver has instead of those parents.
	snapshotBase oid.ID
	// others are the wants that are not commits.
	others                      []oid.ID
	tags                        iter.Seq2[oid.ID, oid.ID] // see Fetch
	omitsBlobs, keepsSmallBlobs bool
	base                        *clonePack
	byteLimit                   int
}

// packPlanner joins batches into a pack. Batches overlap, because each assumes only its commit's parents.
//
// Invariant: an object that is in objects is not added. So the pack has no object twice, which Git refuses
// in a clone, and no object that an earlier delta expects the receiver to have, which could form a cycle.
type packPlanner struct {
	packContent
	repository *Repository
	planned    *FetchPack
	objects    *planTable
}

// planPack returns ErrPackTooLarge if content exceeds its byteLimit or the memory that is left for fetches.
func (r *Repository) planPack(ctx context.Context, content packContent) (*FetchPack, error) {
	const usualObjectsPerCommit = 8
	planned := &FetchPack{base: content.base, memory: memoryLease{total: &r.store.fetchMemoryBytes}}
	planner := &packPlanner{packContent: content, repository: r, planned: planned}
	expectedCount := usualObjectsPerCommit * len(content.commits)
	planned.assembly.Grow(expectedCount)
	planner.objects = newPlanTable(expectedCount)
	defer planner.objects.release()
	if err := planner.addContent(ctx); err != nil {
		planned.Close()
		return nil, err
	}
	return planned, nil
}

func (p *packPlanner) addContent(ctx context.Context) error {
	kind := batchOfCommit
	if p.keepsSmallBlobs {
		kind = batchOfCommitWithSmallBlobs
	} else if p.omitsBlobs {
		kind = batchOfCommitWithoutBlobs
	}
	for _, commit := range p.commits {
		batch, err := p.repository.getBatch(ctx, batchKey{id: commit, snapshotBase: p.snapshotBase, kind: kind})
		if err == nil {
			err = p.addBatch(ctx, batch)
		}
		if errors.Is(err, ErrMissingObject) { // A stored commit references it.
			return p.repository.noteReadError(err)
		}
		if err != nil {
			return err
		}
	}
	if err := p.addRefTargets(ctx, p.others); err != nil || p.tags == nil {
		return err
	}
	var tags []oid.ID
	for tag, target := range p.tags {
		if found, isKnown := p.objects.findObject(&target); isKnown && found.position != pack.NoBase || p.isInBase(target) {
			tags = append(tags, tag)
		}
	}
	return p.addRefTargets(ctx, tags)
}

// addRefTargets adds tags, trees and blobs with what they reach, up to but excluding commits.
func (p *packPlanner) addRefTargets(ctx context.Context, ids []oid.ID) error {
	if len(ids) == 0 {
		return nil
	}
	batch, err := p.repository.encodeBatch(ctx, func(walk *introductionWalk) error {
		walk.omitsBlobs, walk.keepsSmallBlobs = p.omitsBlobs, p.keepsSmallBlobs
		if p.base != nil {
			walk.precedingPack = p.base.index
		}
		return walk.walkObjects(nil, ids)
	})
	if err != nil {
		return err
	}
	return p.addBatch(ctx, batch)
}

func (p *packPlanner) isInBase(id oid.ID) bool {
	if p.base == nil {
		return false
	}
	_, isFound := p.base.index.FindOffset(id)
	return isFound
}

func (p *packPlanner) addBatch(ctx context.Context, batch *sharedBatch) error {
	memory := &p.planned.memory
	if !memory.holdBatch(batch) || memory.batchBytes > p.byteLimit {
		return ErrPackTooLarge
	}
	for index := range batch.Entries {
		entry := &batch.Entries[index]
		if _, isKnown := p.objects.findObject(&entry.ID); isKnown || p.isInBase(entry.ID) {
			continue
		}
		if err := p.addEntry(ctx, batch, index); err != nil {
			return err
		}
	}
	return nil
}

// addEntry names a base that is in this pack by offset. A partial clone would fetch every base that is
// named by ID and not resolved yet, with all its subtrees.
func (p *packPlanner) addEntry(ctx context.Context, batch *sharedBatch, index int) error {
	entry := &batch.Entries[index]
	base, deltaDepth := plannedObject{id: entry.BaseID, position: pack.NoBase}, int32(0)
	if !entry.BaseID.IsZero() {
		if found, isKnown := p.objects.findObject(&entry.BaseID); isKnown {
			base = found
		} else {
			p.objects.addObject(base)
		}
		deltaDepth = base.deltaDepth + 1
	}
	if deltaDepth > maxFetchDeltaDepth || deltaDepth > maxThinDeltaDepth && entry.ID[0]%anchorInterval == 0 {
		whole, err := p.repository.getBatch(ctx, batchKey{id: entry.ID, kind: batchOfWholeObject})
		if err != nil {
			return err
		}
		return p.addBatch(ctx, whole)
	}
	position := p.planned.assembly.Add(&batch.Batch, index, int(base.position))
	p.objects.addObject(plannedObject{entry.ID, int32(position), deltaDepth})
	return nil
}
