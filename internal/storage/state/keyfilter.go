package state

import (
	"math/bits"
	"sync/atomic"

	"causal.example/causal/internal/git/oid"
)

const (
	// keysPerFilterWord is the load at which about 1 in 200 absent keys passes a filter.
	keysPerFilterWord = 4
	minFilterCapacity = 1 << 18
	// maxFilterWords makes 32 MiB. With 50 million keys, a tenth of the absent ones pass it.
	maxFilterWords = 1 << 22
)

// keyFilter is a Bloom filter of the keys of one table in Pebble. It only gains bits, so all later bases share it.
type keyFilter struct {
	words []atomic.Uint64
	// capacity is the keyCount from which a new filter should replace this one.
	capacity int64
	// keyCount includes keys that have been deleted since.
	keyCount atomic.Int64
	// firstSequence is that of the oldest base whose keys are all in the filter.
	firstSequence uint64
}

// newKeyFilter returns an empty filter with room for twice keyCount.
func newKeyFilter(keyCount int64) *keyFilter {
	capacity := max(minFilterCapacity, 2*keyCount)
	return &keyFilter{words: make([]atomic.Uint64, min(capacity/keysPerFilterWord, maxFilterWords)), capacity: capacity}
}

// hasRightSize reports whether between an eighth and two thirds of the capacity is used, or less of the smallest.
func (f *keyFilter) hasRightSize() bool {
	keyCount := f.keyCount.Load()
	return 3*keyCount <= 2*f.capacity && f.capacity <= max(minFilterCapacity, 8*keyCount)
}

func (f *keyFilter) locateBits(key string) (word *atomic.Uint64, mask uint64) {
	hash := hashKey(getKeyGroup(key))
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *keyFilter) mayContain(key string) bool {
	word, mask := f.locateBits(key)
	return word.Load()&mask == mask
}

func (f *keyFilter) addKey(key string) {
	word, mask := f.locateBits(key)
	word.Or(mask)
}

// getKeyGroup returns the part of key that filters hold. Two tables are read by
// scans of a prefix, which nearly always find nothing. Their keys share its bits.
func getKeyGroup(key string) string {
	switch key[0] {
	case tableReuse:
		return key[:measureComponents(key, 2)+len(oid.ID{})]
	case tableAnchor:
		return key[:measureComponents(key, 3)+numberSize]
	default:
		return key
	}
}
