package gitstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	// maxClonePackCount bounds the disk space of the cache: each pack can be as large as the repository.
	maxClonePackCount = 3
	clonePackLifetime = time.Hour
)

// cloneIncrementLimits bound what is appended to a cached pack. A clone that needs more gets a new one.
var cloneIncrementLimits = fetchLimits{commitCount: 20_000, byteCount: 48 << 20}

// clonePack is a pack that git generated for an earlier clone. Its files are
// unlinked, so the disk space returns when the last clone that reads it ends.
type clonePack struct {
	wants      wantedObjects
	omitsBlobs bool
	expiry     time.Time
	index      *pack.File
	// data is read instead of index's mapping, which would add the whole pack to the resident set.
	data, indexData *os.File
}

// cloneCache holds a repository's clonePacks.
type cloneCache struct {
	// generationSlot admits one git process, for whose pack other clones wait.
	generationSlot chan struct{}
	mutex          sync.Mutex
	packs          []*clonePack // newest first; replaced, never modified
}

func (c *cloneCache) listPacks() []*clonePack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.packs
}

func (c *cloneCache) addPack(added *clonePack) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.packs = slices.Concat([]*clonePack{added}, c.packs[:min(len(c.packs), maxClonePackCount-1)])
	time.AfterFunc(clonePackLifetime, c.dropExpiredPacks)
}

func (c *cloneCache) dropExpiredPacks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.packs = slices.DeleteFunc(slices.Clone(c.packs), func(cached *clonePack) bool { return !time.Now().Before(cached.expiry) })
}

// PrepareClone returns exactly the objects that fetch.Wants reach and their
// fetch.Tags, as a pack with offset deltas. It ignores fetch.Haves.
//
// Refs move too often for two clones to be equal. So a clone is a cached pack of an
// earlier one, provided that wants reach all of it, plus the commits since then.
// Without such a pack git generates one, which takes as long as any clone.
func (r *Repository) PrepareClone(ctx context.Context, fetch Fetch) (*FetchPack, error) {
	wanted, err := r.splitWants(fetch.Wants)
	if err != nil {
		return nil, err
	}
	tried := r.clones.listPacks()
	if clone, err := r.extendClonePacks(ctx, tried, wanted, fetch); clone != nil || err != nil {
		return clone, err
	}
	select {
	case r.clones.generationSlot <- struct{}{}:
		defer func() { <-r.clones.generationSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	untried := slices.DeleteFunc(slices.Clone(r.clones.listPacks()), func(cached *clonePack) bool { return slices.Contains(tried, cached) })
	if clone, err := r.extendClonePacks(ctx, untried, wanted, fetch); clone != nil || err != nil {
		return clone, err
	}
	base := &clonePack{wants: wanted, omitsBlobs: fetch.OmitsBlobs}
	if err := r.generateClonePack(ctx, base, fetch.Wants); err != nil {
		return nil, err
	}
	r.clones.addPack(base)
	return r.buildClone(ctx, base, nil, nil, fetch.Tags)
}

// extendClonePacks returns nil if none of candidates fits.
func (r *Repository) extendClonePacks(
	ctx context.Context, candidates []*clonePack, wanted wantedObjects, fetch Fetch,
) (*FetchPack, error) {
	for _, base := range candidates {
		if base.omitsBlobs != fetch.OmitsBlobs {
			continue
		}
		// A missing object is one of base's that was pruned.
		clone, err := r.extendClonePack(ctx, base, wanted, fetch.Tags)
		if !errors.Is(err, ErrPackTooLarge) && !errors.Is(err, ErrMissingObject) {
			return clone, err
		}
	}
	return nil, nil
}

// extendClonePack returns ErrPackTooLarge if base has too much or too little.
func (r *Repository) extendClonePack(
	ctx context.Context, base *clonePack, wanted wantedObjects, tags iter.Seq2[oid.ID, oid.ID],
) (*FetchPack, error) {
	isWanted := newIDSet(wanted.others)
	if slices.ContainsFunc(base.wants.others, func(id oid.ID) bool { return !isWanted.has(id) }) {
		return nil, ErrPackTooLarge
	}
	if _, err := r.listExclusiveCommits(base.wants.commits, wanted.commits, 0); err != nil {
		return nil, err
	}
	commits, err := r.listExclusiveCommits(wanted.commits, base.wants.commits, cloneIncrementLimits.commitCount)
	if err != nil {
		return nil, err
	}
	return r.buildClone(ctx, base, commits, wanted.others, tags)
}

func (r *Repository) buildClone(
	ctx context.Context, base *clonePack, commits, others []oid.ID, tags iter.Seq2[oid.ID, oid.ID],
) (*FetchPack, error) {
	return r.planPack(ctx, packContent{
		commits: commits, others: others, tags: tags, omitsBlobs: base.omitsBlobs,
		base: base, byteLimit: cloneIncrementLimits.byteCount,
	})
}

func (r *Repository) generateClonePack(ctx context.Context, base *clonePack, wants []oid.ID) error {
	release, err := r.acquireGitSlot(ctx, r.store.gitSlots)
	if err != nil {
		return err
	}
	defer release()
	// "git pack-objects" accepts a filter only when it writes no index, so "git rev-list" selects the objects.
	listing := gitCommand{arguments: []string{"rev-list", "--objects", "--stdin"}}
	if base.omitsBlobs {
		listing.arguments = append(listing.arguments, "--filter=blob:none")
	}
	stem, index, err := r.runPackObjects(ctx, nil, func(output io.Writer) error {
		var input bytes.Buffer
		listing.input, listing.output = &input, output
		if err := streamIDs(wants, nil)(&input); err != nil {
			return err
		}
		return r.runGit(ctx, listing)
	})
	if err != nil {
		return err
	}
	defer r.removePackFiles(stem)
	base.index, base.expiry = index, time.Now().Add(clonePackLifetime)
	// The runtime closes the files once they are unreachable.
	if base.data, err = os.Open(stem + pack.DataExtension); err == nil {
		base.indexData, err = os.Open(stem + pack.IndexExtension)
	}
	return wrapStorageError(err)
}
