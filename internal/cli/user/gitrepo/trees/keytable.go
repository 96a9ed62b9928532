package trees

import (
	"hash/maphash"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
)

var keySeed = maphash.MakeSeed()

// keyTable finds the entries of a tree by the keys of their names. Unlike a map of keys, it needs no allocation per entry.
type keyTable struct {
	entries []object.TreeEntry
	// firstByBucket and nextByEntry chain the entries of each bucket, in their order. A value is an index plus one, or 0 at the end.
	firstByBucket, nextByEntry []int32
}

func newKeyTable(entries []object.TreeEntry) keyTable {
	table := keyTable{entries, make([]int32, len(entries)+1), make([]int32, len(entries))}
	var key []byte
	for index, entry := range slices.Backward(entries) {
		key = filekey.AppendKey(key[:0], entry.Name)
		first := table.getBucket(key)
		table.nextByEntry[index], *first = *first, int32(index+1)
	}
	return table
}

func (t keyTable) getBucket(key []byte) *int32 {
	return &t.firstByBucket[maphash.Bytes(keySeed, key)%uint64(len(t.firstByBucket))]
}

// findEntries returns the entries whose names have key, in the tree's order.
func (t keyTable) findEntries(key filekey.Key) (matches []object.TreeEntry) {
	for link := *t.getBucket([]byte(key)); link != 0; link = t.nextByEntry[link-1] {
		if entry := t.entries[link-1]; filekey.FromPath(string(entry.Name)) == key {
			matches = append(matches, entry)
		}
	}
	return matches
}
