package state

import (
	"fmt"
	"iter"
	"strings"

	"github.com/google/btree"

	"causal.example/causal/internal/filekey"
)

// treeDegree keeps nodes small, because each applied batch copies the path to
// every key that it writes.
const treeDegree = 8

type treeEntry[T any] struct {
	key   string
	value *T
}

func newTree[T any]() *btree.BTreeG[treeEntry[T]] {
	return btree.NewG(treeDegree, func(left, right treeEntry[T]) bool { return left.key < right.key })
}

// memoryIndex holds the resident tables and the live locks in copy-on-write trees.
type memoryIndex struct {
	records    *btree.BTreeG[treeEntry[item]]
	locksByKey *btree.BTreeG[treeEntry[VersionedFile]] // by key in tableFile
	locksByID  *btree.BTreeG[treeEntry[VersionedFile]]
	// files is shared by all clones.
	files *fileCache
}

func newMemoryIndex() memoryIndex {
	return memoryIndex{records: newTree[item](), locksByKey: newTree[VersionedFile](), locksByID: newTree[VersionedFile](), files: new(fileCache)}
}

// clone takes constant time. It must not run concurrently with a write.
func (m memoryIndex) clone() memoryIndex {
	return memoryIndex{records: m.records.Clone(), locksByKey: m.locksByKey.Clone(), locksByID: m.locksByID.Clone(), files: m.files}
}

// loadStored adds a stored key, if its table belongs in memory.
func (m memoryIndex) loadStored(key string, stored item) error {
	switch {
	case isResident(key[0]):
		_, err := m.putRecord(key, stored)
		return err
	case key[0] == tableHeld:
		file, err := decodeFile(key, stored)
		if err == nil {
			m.putFile(file.join(tableFile), file)
		}
		return err
	}
	return nil
}

func decodeFile(key string, stored item) (*VersionedFile, error) {
	file := &VersionedFile{FileID: parseFileID(key), Version: stored.version}
	if err := recordDecoder.Unmarshal(stored.encoded, &file.File); err != nil {
		return nil, fmt.Errorf("%w: decode record %q: %w", ErrCorrupt, key, err)
	}
	return file, nil
}

func (m memoryIndex) putRecord(key string, stored item) (any, error) {
	record := residentRecords[key[0]]()
	if err := recordDecoder.Unmarshal(stored.encoded, record); err != nil {
		return nil, fmt.Errorf("%w: decode record %q: %w", ErrCorrupt, key, err)
	}
	m.records.ReplaceOrInsert(treeEntry[item]{key, &item{version: stored.version, decoded: record}})
	return record, nil
}

func (m memoryIndex) deleteRecord(key string) { m.records.Delete(treeEntry[item]{key: key}) }

func (m memoryIndex) getRecord(key string) item {
	if entry, ok := m.records.Get(treeEntry[item]{key: key}); ok {
		return *entry.value
	}
	return item{}
}

func (m memoryIndex) scanRecords(start, end string) iter.Seq2[string, item] {
	return func(yield func(string, item) bool) {
		m.records.AscendRange(treeEntry[item]{key: start}, treeEntry[item]{key: end}, func(entry treeEntry[item]) bool {
			return yield(entry.key, *entry.value)
		})
	}
}

// putFile updates the cache and the lock trees, and reports whether the file was held before.
func (m memoryIndex) putFile(key string, file *VersionedFile) (wasHeld bool) {
	m.files.put(key, file)
	var previous treeEntry[VersionedFile]
	if file.Lock == nil {
		previous, wasHeld = m.locksByKey.Delete(treeEntry[VersionedFile]{key: key})
	} else {
		previous, wasHeld = m.locksByKey.ReplaceOrInsert(treeEntry[VersionedFile]{key, file})
	}
	if wasHeld {
		m.locksByID.Delete(treeEntry[VersionedFile]{key: previous.value.Lock.ID})
	}
	if file.Lock != nil {
		m.locksByID.ReplaceOrInsert(treeEntry[VersionedFile]{file.Lock.ID, file})
	}
	return wasHeld
}

func (m memoryIndex) getHeldFile(key string) *VersionedFile {
	entry, _ := m.locksByKey.Get(treeEntry[VersionedFile]{key: key})
	return entry.value
}

func (m memoryIndex) findLock(lockID string) *VersionedFile {
	entry, _ := m.locksByID.Get(treeEntry[VersionedFile]{key: lockID})
	return entry.value
}

func (m memoryIndex) scanLocks(repository, scope string, prefix filekey.Key) iter.Seq[*VersionedFile] {
	start := joinKey(tableFile, repository)
	if scope != "" {
		start = joinKey(tableFile, repository, scope) + string(prefix)
	}
	return func(yield func(*VersionedFile) bool) {
		first, end := treeEntry[VersionedFile]{key: start}, treeEntry[VersionedFile]{key: getPrefixEnd(start)}
		m.locksByKey.AscendRange(first, end, func(entry treeEntry[VersionedFile]) bool {
			return !strings.HasPrefix(string(entry.value.Key), string(prefix)) || yield(entry.value)
		})
	}
}
