package state

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// defaultOverlaySize and maxOverlayBytes are the number and the size of the
	// writes at which an overlay is sealed.
	defaultOverlaySize = 48 << 10
	maxOverlayBytes    = 12 << 20
	// maxUnsortedCount bounds the writes that a scan compares one by one.
	maxUnsortedCount = 256
)

var overlaySeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(overlaySeed, key) }

// write is one command's value of one key, or its deletion. It never changes.
type write struct {
	key string
	item
	sequence uint64
	// replacedVersion is, for a file, its version before the write.
	replacedVersion uint64

	hash uint64
	// These lead to earlier writes.
	nextInBucket, nextInTable *write
}

func newWrite(key string, sequence uint64) *write {
	return &write{key: key, sequence: sequence, hash: hashKey(key)}
}

// overlay holds the writes of consecutive commands, in a hash table that only
// grows. One goroutine adds to it, and readers take no lock: a reader skips the
// writes after its own sequence number, so all views share one overlay.
type overlay struct {
	// start is the sequence number before the first command.
	start uint64
	// buckets has a length that shardCount divides.
	buckets []atomic.Pointer[write]
	tables  [math.MaxUint8 + 1]overlayTable

	usageChanges usageChanges

	writeCount, maxWriteCount, byteCount int
	// merged is closed once the overlay is part of the base, or the store has failed.
	merged chan struct{}
}

type overlayTable struct {
	newest atomic.Pointer[write]
	sorted atomic.Pointer[sortedWrites]
}

// sortedWrites holds the writes of one table up to newest, in the order of compareWrites.
type sortedWrites struct {
	newest *write
	writes []*write
}

func newOverlay(start uint64, size int) *overlay {
	buckets := make([]atomic.Pointer[write], (2*size/shardCount+1)*shardCount)
	return &overlay{start: start, buckets: buckets, maxWriteCount: size, merged: make(chan struct{})}
}

func (o *overlay) isFull() bool {
	return o.writeCount >= o.maxWriteCount || o.byteCount >= maxOverlayBytes
}

func (o *overlay) getBucket(hash uint64) *atomic.Pointer[write] {
	return &o.buckets[hash%uint64(len(o.buckets))]
}

func (o *overlay) addToBucket(added *write) {
	bucket := o.getBucket(added.hash)
	added.nextInBucket = bucket.Load()
	bucket.Store(added)
}

func (o *overlay) addWrite(added *write) {
	table := &o.tables[added.key[0]].newest
	added.nextInTable = table.Load()
	o.addToBucket(added)
	table.Store(added)
	o.writeCount++
	o.byteCount += len(added.key) + len(added.encoded)
}

// findWrite returns the last write of key up to sequence, or nil.
func (o *overlay) findWrite(key string, hash, sequence uint64) *write {
	if o.tables[key[0]].newest.Load() == nil {
		return nil // This spares the tables that rarely change a cache miss.
	}
	for next := o.getBucket(hash).Load(); next != nil; next = next.nextInBucket {
		if next.hash == hash && next.sequence <= sequence && next.key == key {
			return next
		}
	}
	return nil
}

// compareWrites orders by key, and the writes of one key from the last to the first.
func compareWrites(left, right *write) int {
	return cmp.Or(strings.Compare(left.key, right.key), cmp.Compare(right.sequence, left.sequence))
}

// appendRange appends, in any order, the writes up to sequence whose keys are
// in [start, end), which must lie within one table.
func (o *overlay) appendRange(found []*write, start, end string, sequence uint64) []*write {
	known, newest := o.tables[start[0]].getSortedWrites()
	sorted := known.writes
	findKey := func(key string) int {
		index, _ := slices.BinarySearchFunc(sorted, key, func(next *write, key string) int { return strings.Compare(next.key, key) })
		return index
	}
	for _, next := range sorted[findKey(start):findKey(max(start, end))] {
		if next.sequence <= sequence {
			found = append(found, next)
		}
	}
	for next := newest; next != known.newest; next = next.nextInTable {
		if next.sequence <= sequence && start <= next.key && next.key < end {
			found = append(found, next)
		}
	}
	return found
}

var noSortedWrites sortedWrites

// getSortedWrites returns all writes of the table: those of known, and at most maxUnsortedCount
// from newest back to known.newest. Scans sort the table, so that Apply does not have to.
func (t *overlayTable) getSortedWrites() (known *sortedWrites, newest *write) {
	known, newest = cmp.Or(t.sorted.Load(), &noSortedWrites), t.newest.Load()
	unsortedCount := 0
	for next := newest; next != known.newest; next = next.nextInTable {
		unsortedCount++
	}
	if unsortedCount <= maxUnsortedCount {
		return known, newest
	}
	unsorted := make([]*write, 0, unsortedCount)
	for next := newest; next != known.newest; next = next.nextInTable {
		unsorted = append(unsorted, next)
	}
	slices.SortFunc(unsorted, compareWrites)
	known = &sortedWrites{newest: newest, writes: mergeWrites(known.writes, unsorted)}
	t.sorted.Store(known)
	return known, newest
}

// mergeWrites merges two sorted lists. It compares only a few of many writes for each of few.
func mergeWrites(many, few []*write) []*write {
	if len(many) == 0 {
		return few
	}
	merged := make([]*write, 0, len(many)+len(few))
	for _, next := range few {
		index, _ := slices.BinarySearchFunc(many, next, compareWrites)
		merged, many = append(append(merged, many[:index]...), next), many[index:]
	}
	return append(merged, many...)
}
