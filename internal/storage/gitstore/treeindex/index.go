package treeindex

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
)

const (
	entriesPerBucket   = 4
	maxStackNameLength = 128
	// maxStackEntryCount is the number of entries that newIndex handles without a temporary allocation.
	maxStackEntryCount = 256

	// A slot is the offset of an entry, which is below object.MaxTreeSize, and tagBitCount bits of its hash.
	tagBitCount = 6
	tagMask     = 1<<tagBitCount - 1
	wordSize    = 4
)

var hashSeed = maphash.MakeSeed()

// index is encoded entries and an immutable hash table over them. Both are in one allocation
// without pointers, because a lookup's time is that of the pages which it touches.
//
// The table follows the entries. It is bucketCount+1 words that are positions of words, and then
// the slots: bucket b has those from word b's position up to word b+1's, in tree order.
//
// An entry is hashed by the key of its name up to the first backslash, which a
// key treats as a separator: the name `a\b` matches two components of a key.
type index struct {
	data                       []byte
	contentLength, bucketCount uint32
	// hasCompoundName reports a name whose key has several components.
	hasCompoundName bool
}

// newIndex copies content.
func newIndex(content delta.Rope) (x index, err error) {
	type hashedEntry struct{ hash, offset uint32 }
	entries := make([]hashedEntry, 0, maxStackEntryCount)
	for offset := 0; offset < content.Len(); {
		entry, encoded, err := object.ReadTreeEntry(content, offset)
		if err != nil {
			return index{}, err
		}
		hash, isCompound := hashName(entry.Name)
		entries, x.hasCompoundName = append(entries, hashedEntry{hash, uint32(offset)}), x.hasCompoundName || isCompound
		offset += len(encoded)
	}
	x.contentLength, x.bucketCount = uint32(content.Len()), uint32(len(entries)/entriesPerBucket+1)
	x.data = make([]byte, content.Len()+wordSize*(int(x.bucketCount)+1+len(entries)))
	content.AppendRange(x.data[:0], 0, content.Len())
	// Counting sort: word b is first the end of bucket b, and moves down to its start.
	x.setWord(0, x.bucketCount+1)
	for _, entry := range entries {
		bucket := x.getBucket(entry.hash)
		x.setWord(bucket, x.getWord(bucket)+1)
	}
	for bucket := range x.bucketCount {
		x.setWord(bucket+1, x.getWord(bucket+1)+x.getWord(bucket))
	}
	for _, entry := range slices.Backward(entries) {
		bucket := x.getBucket(entry.hash)
		position := x.getWord(bucket) - 1
		x.setWord(bucket, position)
		x.setWord(position, entry.offset<<tagBitCount|entry.hash&tagMask)
	}
	return x, nil
}

func (x *index) getContent() []byte { return x.data[:x.contentLength:x.contentLength] }

func (x *index) getWord(position uint32) uint32 {
	return binary.LittleEndian.Uint32(x.data[x.contentLength+wordSize*position:])
}

func (x *index) setWord(position, value uint32) {
	binary.LittleEndian.PutUint32(x.data[x.contentLength+wordSize*position:], value)
}

func (x *index) getBucket(hash uint32) uint32 {
	return uint32(uint64(hash) * uint64(x.bucketCount) >> 32)
}

func hashName(name []byte) (hash uint32, isCompound bool) {
	var buffer [maxStackNameLength]byte
	component, _, isCompound := bytes.Cut(filekey.AppendKey(buffer[:0], name), []byte{'/'})
	return uint32(maphash.Bytes(hashSeed, component)), isCompound
}

// Match is an entry whose name matches the leading components of a key.
type Match struct {
	object.TreeEntry
	// Rest is the part of the key below the entry. It is empty if the entry matches the whole key.
	Rest filekey.Key
}

// appendMatches appends the entries that key names or passes through, except those at hiddenOffsets.
func (x *index) appendMatches(matches []Match, key filekey.Key, hiddenOffsets []uint32) []Match {
	component, _, _ := strings.Cut(string(key), "/")
	hash := uint32(maphash.String(hashSeed, component))
	bucket := x.getBucket(hash)
	var buffer [maxStackNameLength]byte
	for position, end := x.getWord(bucket), x.getWord(bucket+1); position < end; position++ {
		slot := x.getWord(position)
		if slot&tagMask != hash&tagMask {
			continue
		}
		offset := slot >> tagBitCount
		if _, isHidden := slices.BinarySearch(hiddenOffsets, offset); isHidden {
			continue
		}
		entry, _, _ := object.ParseTreeEntry(x.data[offset:]) // newIndex has parsed it.
		nameKey := filekey.AppendKey(buffer[:0], entry.Name)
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
