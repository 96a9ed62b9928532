package state

import (
	"hash/maphash"
	"sync/atomic"
)

// fileCacheSize is the number of slots in a fileCache.
const fileCacheSize = 1 << 14

var fileCacheSeed = maphash.MakeSeed()

// fileCache holds decoded files that were written recently, which are the ones
// that releases, refusals and the feed read. It is direct-mapped, and only
// Apply stores in it, so an entry is always the latest write of its key. A view
// that includes that write can therefore use it without any lock.
type fileCache [fileCacheSize]atomic.Pointer[treeEntry[VersionedFile]]

func (c *fileCache) getSlot(key string) *atomic.Pointer[treeEntry[VersionedFile]] {
	return &c[maphash.String(fileCacheSeed, key)%fileCacheSize]
}

func (c *fileCache) put(key string, file *VersionedFile) {
	c.getSlot(key).Store(&treeEntry[VersionedFile]{key, file})
}

// get returns the file as of sequence, or nil if the cache cannot tell.
func (c *fileCache) get(key string, sequence uint64) *VersionedFile {
	if entry := c.getSlot(key).Load(); entry != nil && entry.key == key && entry.value.Version <= sequence {
		return entry.value
	}
	return nil
}
