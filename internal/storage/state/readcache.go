package state

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"
)

const (
	// maxCachedSize is the limit in bytes on the key and value of a cached record.
	maxCachedSize = 2 << 10
	// defaultFilterThreshold is the number of reads that find nothing in a table before it gets a filter.
	defaultFilterThreshold = 64
	// filterBatchSize is the number of keys that a filter takes from one base.
	filterBatchSize = 4096
)

// readCache answers point reads of all bases without Pebble, where one takes 5 to 20 µs. Filters
// tell which keys are absent, and a cache outside the Go heap has recent records. Both start
// empty, so they add nothing to a start, and their size is bounded.
//
// Invariants:
//
//  1. A cached record is that of the newest base, or of the one that a merge is building. An
//     older base has the same record if the record's version is at most the base's sequence.
//  2. A published filter has every key of every base from its firstSequence on.
type readCache struct {
	// mutex is locked while Pebble changes, until the new base is published. Readers never wait for it.
	mutex sync.RWMutex
	// newestSequence is that of the newest base.
	newestSequence uint64
	records        *fastcache.Cache
	tables         [math.MaxUint8 + 1]tableFilter

	filterThreshold int64
	// store is read by the goroutines in builds.
	store  *Store
	builds sync.WaitGroup
}

type tableFilter struct {
	published atomic.Pointer[keyFilter]
	// pending is being built. It requires readCache.mutex.
	pending    *keyFilter
	isBuilding atomic.Bool
	// missCount counts the calls of noteMiss while published was nil.
	missCount atomic.Int64
}

// isPointRead is false for the tables that only scans read from Pebble. No Key names their records. They are listed
// one by one, so that merges update the cache and the filter of any new table.
func isPointRead(table byte) bool {
	return table >= tableResidentEnd && !slices.Contains([]byte{tableChange, tableOutcome, tableOutbox}, table)
}

// mayContain reports false only if the base of view has no key in the group of key.
func (c *readCache) mayContain(view *View, key string) bool {
	filter := c.tables[key[0]].published.Load()
	return filter == nil || view.revision.sequence < filter.firstSequence || filter.mayContain(key)
}

// noteMiss counts a read of Pebble that a filter of the table would probably have spared.
func (c *readCache) noteMiss(table byte) {
	if filters := &c.tables[table]; filters.published.Load() == nil && filters.missCount.Add(1) >= c.filterThreshold {
		c.startBuild(table)
	}
}

// load returns the item of key in the base of view.
func (c *readCache) load(view *View, key string) item {
	if !c.mayContain(view, key) {
		return item{}
	}
	var buffer [256]byte
	keyBytes := append(buffer[:0], key...)
	if value := c.records.Get(nil, keyBytes); value != nil {
		if cached := parseItem(value); cached.version <= view.revision.sequence {
			return cached
		}
	}
	found, err := readItem(view.revision.snapshot, key)
	switch {
	case err != nil:
		view.fail(err)
	case !found.exists():
		c.noteMiss(key[0])
	case key[0] != tableRequest && c.mutex.TryRLock(): // A range deletion of that table would leave the record here.
		if view.revision.sequence == c.newestSequence {
			c.putRecord(keyBytes, found)
		}
		c.mutex.RUnlock()
	}
	return found
}

// putRecord stores an item that exists, unless it is too large.
func (c *readCache) putRecord(key []byte, stored item) (isStored bool) {
	if len(key)+len(stored.encoded) > maxCachedSize {
		return false
	}
	var buffer [512]byte
	c.records.Set(key, append(binary.BigEndian.AppendUint64(buffer[:0], stored.version), stored.encoded...))
	return true
}

// applyRow takes a row of a merge. It requires mutex.
func (c *readCache) applyRow(next row) {
	table := next.key[0]
	if !isPointRead(table) && !isRefNameMarker(next.key) {
		return
	}
	var buffer [256]byte
	keyBytes := append(buffer[:0], next.key...)
	if isStored := table == tableFile && c.putRecord(keyBytes, next.item); !isStored && table != tableRequest {
		c.records.Del(keyBytes)
	}
	if !next.exists() {
		return
	}
	filters := &c.tables[table]
	if filters.pending != nil {
		filters.pending.addKey(next.key)
	}
	if filter := filters.published.Load(); filter != nil {
		if filter.addKey(next.key); next.replacedVersion == 0 && filter.keyCount.Add(1) > filter.capacity {
			c.startBuild(table)
		}
	}
}

// reset forgets everything, for a base that no merge has built. It requires mutex.
func (c *readCache) reset(newestSequence uint64) {
	c.newestSequence = newestSequence
	c.records.Reset()
	for table := range c.tables {
		c.tables[table].published.Store(nil)
		c.tables[table].pending = nil
	}
}

// close requires that no base is open.
func (c *readCache) close() {
	c.builds.Wait()
	c.records.Reset()
}

// startBuild replaces the filter of a table in the background. A failure leaves the previous one.
func (c *readCache) startBuild(table byte) {
	filters := &c.tables[table]
	if !filters.isBuilding.CompareAndSwap(false, true) {
		return
	}
	c.builds.Go(func() {
		defer filters.isBuilding.Store(false)
		var estimatedCount int64
		if previous := filters.published.Load(); previous != nil {
			estimatedCount = previous.keyCount.Load()
		}
		// A pass with a wrong estimate only counts the keys.
		for filter := newKeyFilter(estimatedCount); c.fillFilter(table, filter); filter = newKeyFilter(filter.keyCount.Load()) {
			if filter.hasRightSize() {
				c.publishFilter(table, filter)
				return
			}
		}
	})
}

// fillFilter makes filter pending, and adds the keys that Pebble has. Merges add the others.
func (c *readCache) fillFilter(table byte, filter *keyFilter) (isComplete bool) {
	c.mutex.Lock()
	c.tables[table].pending = filter
	c.mutex.Unlock()
	for start := joinKey(table); start != ""; {
		err := c.store.Read(func(view *View) error {
			keys := view.scanPebble(start, joinKey(table+1), ascending)
			start = ""
			for key := range keys {
				if filter.addKey(key); filter.keyCount.Add(1)%filterBatchSize == 0 {
					start = key + "\x00"
					break
				}
			}
			return nil
		})
		if err != nil {
			return false
		}
	}
	return true
}

func (c *readCache) publishFilter(table byte, filter *keyFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if filters := &c.tables[table]; filters.pending == filter { // Otherwise a snapshot has replaced the state.
		filter.firstSequence, filters.pending = c.newestSequence, nil
		filters.published.Store(filter)
	}
}
