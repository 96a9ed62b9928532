package httpapi

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"causal.example/causal/internal/server/feed"
	"causal.example/causal/internal/storage/state"
)

// lockCaches makes a list of all locks cost one pass over their pointers, shared
// by concurrent requests, plus the encoding of what changed since the last list.
//
// A list is a sequence of chunks, each compressed once. Chunks group locks by
// age, so long-held locks fill chunks that stay valid while short-lived ones
// come and go. A state.VersionedFile is immutable, so a chunk is valid exactly
// while the state still has all of its pointers.
type lockCaches struct {
	store   *state.Store
	feed    *feed.Feed
	byScope sync.Map // lockCacheKey to *lockCache
}

// lockCacheKey has an empty scope for the list of all scopes.
type lockCacheKey struct{ repository, scope string }

func (k lockCacheKey) matchesFile(file *state.VersionedFile) bool {
	return file.Repository == k.repository && (k.scope == "" || file.Scope == k.scope)
}

type lockCache struct {
	mutex sync.Mutex
	// heldFiles and chunks have the locks as of sequence. The slice is replaced, never modified.
	heldFiles map[state.FileID]*state.VersionedFile
	chunks    []*lockChunk
	sequence  uint64
	// chunkByFile has an entry for each file in chunks.
	chunkByFile map[*state.VersionedFile]*lockChunk
}

// getChunks returns the locks of a state at or after minimumSequence. Each such
// state was current at some time during the request, so the reply is linearizable.
func (c *lockCaches) getChunks(key lockCacheKey, minimumSequence uint64) ([]*lockChunk, error) {
	stored, _ := c.byScope.LoadOrStore(key, &lockCache{})
	cache := stored.(*lockCache)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.sequence >= minimumSequence {
		return cache.chunks, nil
	}
	// The latest state also serves every request that is waiting for the mutex.
	changed, end, isComplete := c.feed.ListRecentChanges(cache.sequence)
	if isComplete && end >= minimumSequence && cache.heldFiles != nil {
		cache.applyChanges(key, changed, end)
	} else if err := c.store.Read(func(view *state.View) error { cache.scanLocks(key, view); return nil }); err != nil {
		cache.heldFiles, cache.sequence = nil, 0
		return nil, err
	}
	cache.updateChunks(maps.Values(cache.heldFiles))
	return cache.chunks, nil
}

// applyChanges takes heldFiles to the sequence end.
func (c *lockCache) applyChanges(key lockCacheKey, changed []*state.VersionedFile, end uint64) {
	for _, file := range changed {
		switch {
		case !key.matchesFile(file):
		case file.Lock != nil:
			c.heldFiles[file.FileID] = file
		default:
			delete(c.heldFiles, file.FileID)
		}
	}
	c.sequence = end
}

// scanLocks replaces heldFiles with those of view.
func (c *lockCache) scanLocks(key lockCacheKey, view *state.View) {
	c.heldFiles, c.sequence = make(map[state.FileID]*state.VersionedFile, len(c.heldFiles)), view.GetSequence()
	for file := range view.ScanLocks(key.repository, key.scope, "") {
		c.heldFiles[file.FileID] = file
	}
}

// updateChunks keeps each full chunk whose files are all live, and regroups the other live files.
func (c *lockCache) updateChunks(liveFiles iter.Seq[*state.VersionedFile]) {
	if c.chunkByFile == nil {
		c.chunkByFile = map[*state.VersionedFile]*lockChunk{}
	}
	var ungrouped []*state.VersionedFile
	for file := range liveFiles {
		if chunk := c.chunkByFile[file]; chunk != nil {
			chunk.liveFiles = append(chunk.liveFiles, file)
		} else {
			ungrouped = append(ungrouped, file)
		}
	}
	kept := make([]*lockChunk, 0, len(c.chunks))
	for _, chunk := range c.chunks {
		if len(chunk.liveFiles) == lockChunkSize {
			kept = append(kept, chunk)
		} else {
			ungrouped = append(ungrouped, chunk.liveFiles...)
			for _, file := range chunk.files {
				delete(c.chunkByFile, file)
			}
		}
		chunk.liveFiles = chunk.liveFiles[:0]
	}
	slices.SortFunc(ungrouped, func(left, right *state.VersionedFile) int {
		if left.Version != right.Version {
			return cmp.Compare(left.Version, right.Version)
		}
		return cmp.Or(cmp.Compare(left.Scope, right.Scope), cmp.Compare(left.Key, right.Key))
	})
	c.chunks = appendChunks(kept, ungrouped)
	for _, chunk := range c.chunks[len(kept):] {
		chunk.fragment.isShared = true
		for _, file := range chunk.files {
			c.chunkByFile[file] = chunk
		}
	}
}
