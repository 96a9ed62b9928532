package feed

import (
	"sync"
	"time"
)

const (
	pageCacheRecordCount = 100_000
	pageCacheLifetime    = 20 * time.Second
)

// pageCache keeps the newest pages that have hasMore. Such a page stays valid: a file
// that changes later also appears in a later page. The zero pageCache is empty.
//
// It evicts in the order of insertion, because readers follow each other through a backlog and never
// return. A policy that favors frequent use keeps the pages that all have read, and rejects the next one.
type pageCache struct {
	mutex sync.Mutex
	pages map[pageKey]*page
	// entries has the keys of pages, oldest first.
	entries     []pageCacheEntry
	recordCount int
}

type pageCacheEntry struct {
	key       pageKey
	expiresAt time.Time
}

// findPage returns nil if the cache has no page for key.
func (c *pageCache) findPage(key pageKey) *page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pages[key]
}

func (c *pageCache) addPage(key pageKey, added *page) {
	defer c.evictPages()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages == nil {
		c.pages = map[pageKey]*page{}
	}
	if c.pages[key] != nil {
		return
	}
	c.pages[key] = added
	c.entries = append(c.entries, pageCacheEntry{key, time.Now().Add(pageCacheLifetime)})
	c.recordCount += len(added.files)
	time.AfterFunc(pageCacheLifetime, c.evictPages)
}

// evictPages removes the expired pages, and the oldest beyond pageCacheRecordCount.
func (c *pageCache) evictPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.entries) > 0 && (c.recordCount > pageCacheRecordCount || !time.Now().Before(c.entries[0].expiresAt)) {
		oldest := c.entries[0].key
		c.recordCount -= len(c.pages[oldest].files)
		delete(c.pages, oldest)
		c.entries = c.entries[1:]
	}
}
