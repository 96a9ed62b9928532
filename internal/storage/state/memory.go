package state

import (
	"fmt"
	"iter"
	"maps"

	"github.com/google/btree"
)

const treeDegree = 16

type treeEntry[T any] struct {
	key   string
	value *T
}

func newTree[T any]() *btree.BTreeG[treeEntry[T]] {
	return btree.NewG(treeDegree, func(left, right treeEntry[T]) bool { return left.key < right.key })
}

func findInTree[T any](tree *btree.BTreeG[treeEntry[T]], key string) *T {
	entry, _ := tree.Get(treeEntry[T]{key: key})
	return entry.value
}

func scanTree[T any](tree *btree.BTreeG[treeEntry[T]], start, end string, convert func(*T) item) iter.Seq2[string, item] {
	return func(yield func(string, item) bool) {
		tree.AscendRange(treeEntry[T]{key: start}, treeEntry[T]{key: end}, func(entry treeEntry[T]) bool {
			return yield(entry.key, convert(entry.value))
		})
	}
}

// memoryIndex holds a base's resident tables and live locks in copy-on-write trees.
type memoryIndex struct {
	records    [tableResidentEnd]*btree.BTreeG[treeEntry[item]]
	locksByKey *btree.BTreeG[treeEntry[VersionedFile]] // by key in tableFile
	locksByID  *btree.BTreeG[treeEntry[VersionedFile]]
	outcomes   *outcomeFilters
}

func newMemoryIndex() memoryIndex {
	created := memoryIndex{
		locksByKey: newTree[VersionedFile](), locksByID: newTree[VersionedFile](),
		outcomes: &outcomeFilters{byPrefix: map[string]*outcomeFilter{}},
	}
	for table := range created.records {
		created.records[table] = newTree[item]()
	}
	return created
}

// clone takes constant time. It must not run concurrently with a write.
func (m *memoryIndex) clone() memoryIndex {
	cloned := memoryIndex{
		locksByKey: m.locksByKey.Clone(), locksByID: m.locksByID.Clone(),
		outcomes: &outcomeFilters{byPrefix: maps.Clone(m.outcomes.byPrefix)},
	}
	for table, tree := range m.records {
		cloned.records[table] = tree.Clone()
	}
	return cloned
}

// decodeIndexed adds the decoded form to an item that an index or an Event needs.
func decodeIndexed(key string, stored item) (_ item, err error) {
	switch {
	case key[0] == tableFile || key[0] == tableHeld:
		stored.file = &VersionedFile{FileID: parseFileID(key), Version: stored.version}
		stored.decoded = &stored.file.File
	case key[0] == tableLFSObject:
		stored.decoded = new(LFSObject)
	case isResident(key[0]):
		stored.decoded = residentRecords[key[0]]()
	default:
		return stored, nil
	}
	if err := recordDecoder.Unmarshal(stored.encoded, stored.decoded); err != nil {
		return item{}, fmt.Errorf("%w: decode record %q: %w", ErrCorrupt, key, err)
	}
	return stored, nil
}

// loadStored adds a key from Pebble or a snapshot, if its table belongs in memory.
func (m *memoryIndex) loadStored(key string, stored item) (err error) {
	switch {
	case key[0] == tableRequest:
		m.outcomes.loadKey(key)
	case key[0] < tableResidentEnd:
		if stored, err = decodeIndexed(key, stored); err == nil {
			m.applyRow(row{key: key, item: stored})
		}
	}
	return err
}

// applyRow takes a row that decodeIndexed has decoded.
func (m *memoryIndex) applyRow(next row) {
	switch table := next.key[0]; {
	case table == tableHeld:
		m.replaceLock(joinKey(tableFile)+next.key[1:], next.file)
	case table == tableRequest:
		m.outcomes.addKey(next.key)
	case !isResident(table):
	case next.exists():
		m.records[table].ReplaceOrInsert(treeEntry[item]{next.key, &item{version: next.version, decoded: next.decoded}})
	default:
		m.records[table].Delete(treeEntry[item]{key: next.key})
	}
}

// replaceLock stores a held file, or removes it if file is nil.
func (m *memoryIndex) replaceLock(key string, file *VersionedFile) {
	if previous, wasHeld := m.locksByKey.Delete(treeEntry[VersionedFile]{key: key}); wasHeld {
		m.locksByID.Delete(treeEntry[VersionedFile]{key: previous.value.Lock.ID})
	}
	if file != nil {
		m.locksByKey.ReplaceOrInsert(treeEntry[VersionedFile]{key, file})
		m.locksByID.ReplaceOrInsert(treeEntry[VersionedFile]{file.Lock.ID, file})
	}
}

func (m *memoryIndex) getRecord(key string) item {
	if found := findInTree(m.records[key[0]], key); found != nil {
		return *found
	}
	return item{}
}

func (m *memoryIndex) scanRecords(start, end string) iter.Seq2[string, item] {
	return scanTree(m.records[start[0]], start, end, func(found *item) item { return *found })
}

func (m *memoryIndex) getHeldFile(key string) *VersionedFile { return findInTree(m.locksByKey, key) }

func newFileItem(file *VersionedFile) item {
	return item{version: file.Version, decoded: &file.File, file: file}
}
