// Package treeindex finds the entries of a Git tree by file key, and finds trees that resemble each other.
package treeindex

import (
	"bytes"
	"hash/maphash"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
)

const (
	entriesPerBucket = 4
	// typicalEntryLength only sizes a temporary slice.
	typicalEntryLength = 40
	maxStackNameLength = 128
)

var hashSeed = maphash.MakeSeed()

// slot locates one entry.
type slot struct{ hash, offset uint32 }

// Index is an immutable hash table over the content of a tree.
//
// An entry is hashed by the key of its name up to the first backslash, which a
// key treats as a separator: the name `a\b` matches two components of a key.
type Index struct {
	content []byte
	slots   []slot   // grouped by bucket, in tree order within each
	starts  []uint32 // bucket b is slots[starts[b]:starts[b+1]]
}

// New indexes the content of a tree, which it retains.
func New(content []byte) (*Index, error) {
	entries := make([]slot, 0, len(content)/typicalEntryLength)
	for offset := 0; offset < len(content); {
		entry, length, err := object.ParseTreeEntry(content[offset:])
		if err != nil {
			return nil, err
		}
		entries = append(entries, slot{hash: hashName(entry.Name), offset: uint32(offset)})
		offset += length
	}
	index := &Index{content: content, slots: make([]slot, len(entries)), starts: make([]uint32, len(entries)/entriesPerBucket+2)}
	// Counting sort: starts[b] is first the end of bucket b, and moves down to its start.
	for _, entry := range entries {
		index.starts[index.getBucket(entry.hash)]++
	}
	for bucket := 1; bucket < len(index.starts); bucket++ {
		index.starts[bucket] += index.starts[bucket-1]
	}
	for _, entry := range slices.Backward(entries) {
		start := &index.starts[index.getBucket(entry.hash)]
		*start--
		index.slots[*start] = entry
	}
	return index, nil
}

func (x *Index) getBucket(hash uint32) uint64 { return uint64(hash) * uint64(len(x.starts)-1) >> 32 }

// GetContent returns the content of the tree.
func (x *Index) GetContent() []byte { return x.content }

// GetByteCount returns the memory that the index retains.
func (x *Index) GetByteCount() int { return cap(x.content) + 8*len(x.slots) + 4*len(x.starts) }

// appendKey appends the key of name, without allocating if name is ASCII.
func appendKey(key, name []byte) []byte {
	if !filekey.IsASCII(name) || bytes.IndexByte(name, '\\') >= 0 {
		return append(key, filekey.FromPath(string(name))...)
	}
	key = append(key, name...)
	for index := len(key) - len(name); index < len(key); index++ {
		key[index] = filekey.LowerASCII(key[index])
	}
	return key
}

func hashName(name []byte) uint32 {
	var buffer [maxStackNameLength]byte
	component, _, _ := bytes.Cut(appendKey(buffer[:0], name), []byte{'/'})
	return uint32(maphash.Bytes(hashSeed, component))
}

// Match is an entry whose name matches the leading components of a key.
type Match struct {
	object.TreeEntry
	// Rest is the part of the key below the entry. It is empty if the entry matches the whole key.
	Rest filekey.Key
}

// AppendMatches appends the entries that key names or passes through.
func (x *Index) AppendMatches(matches []Match, key filekey.Key) []Match {
	return x.appendVisibleMatches(matches, key, nil)
}

func (x *Index) appendVisibleMatches(matches []Match, key filekey.Key, hiddenOffsets []uint32) []Match {
	component, _, _ := strings.Cut(string(key), "/")
	hash := uint32(maphash.String(hashSeed, component))
	bucket := x.getBucket(hash)
	var buffer [maxStackNameLength]byte
	for _, candidate := range x.slots[x.starts[bucket]:x.starts[bucket+1]] {
		if candidate.hash != hash {
			continue
		}
		if _, isHidden := slices.BinarySearch(hiddenOffsets, candidate.offset); isHidden {
			continue
		}
		entry, _, _ := object.ParseTreeEntry(x.content[candidate.offset:]) // New has parsed it.
		nameKey := appendKey(buffer[:0], entry.Name)
		if len(nameKey) > len(key) || string(key[:len(nameKey)]) != string(nameKey) {
			continue
		}
		if rest := key[len(nameKey):]; rest == "" {
			matches = append(matches, Match{TreeEntry: entry})
		} else if len(rest) > 1 && rest[0] == '/' {
			matches = append(matches, Match{TreeEntry: entry, Rest: rest[1:]})
		}
	}
	return matches
}
