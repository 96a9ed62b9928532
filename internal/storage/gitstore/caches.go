package gitstore

import (
	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/storage/gitstore/treeindex"
)

// cacheEntryOverhead estimates the bytes that a cache spends on a key and its bookkeeping.
const cacheEntryOverhead = 160

// caches are shared by all repositories. An entry keyed by object ID alone may
// come from another repository or from a discarded quarantine, so it is used only
// for an object that is known to be present, such as a tree that a present commit reaches.
type caches struct {
	trees          treeCache
	attributeFiles memcache.Cache[oid.ID, []File] // by tree, with paths relative to it
	commits        memcache.Cache[commitKey, commitLinks]
	batches        memcache.Cache[batchKey, *sharedBatch] // what fetches copy
	deltaBases     *pack.BaseCache
}

// commitKey names a commit that is present in one history or one quarantine.
type commitKey struct {
	ownerSerial uint64
	id          oid.ID
}

type commitLinks struct {
	tree    oid.ID
	parents []oid.ID
}

func newCaches(byteLimit int64) *caches {
	percent := byteLimit / 100
	return &caches{
		trees: treeCache{entries: newCache[oid.ID](63*percent, func(tree treeindex.Tree) int { return tree.GetByteCount() })},
		attributeFiles: newCache[oid.ID](6*percent, func(files []File) (byteCount int) {
			for _, file := range files {
				byteCount += len(file.Path) + 2*oid.Size
			}
			return byteCount
		}),
		commits:    newCache[commitKey](4*percent, func(links commitLinks) int { return (3 + len(links.parents)) * oid.Size }),
		batches:    newCache[batchKey](14*percent, getBatchByteCount),
		deltaBases: pack.NewBaseCache(13 * percent),
	}
}

func newCache[Key comparable, Value any](byteLimit int64, getByteCount func(Value) int) memcache.Cache[Key, Value] {
	return otter.Must(&otter.Options[Key, Value]{
		MaximumWeight: uint64(max(byteLimit, 1)),
		Executor:      func(task func()) { task() }, // Evicting inline is cheaper than waking a goroutine.
		Weigher:       func(_ Key, value Value) uint32 { return uint32(getByteCount(value) + cacheEntryOverhead) },
	})
}
