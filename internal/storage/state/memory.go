package state

import (
	"fmt"
	"iter"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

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

// isRefNameMarker reports a key of BranchDeletion, RefDirectory or ScopeOverride. These outlive their refs, so their
// number grows with every name that was ever used. They stay on disk, although the rest of tableEpoch is resident.
func isRefNameMarker(key string) bool {
	if key[0] != tableEpoch {
		return false
	}
	kind := key[measureComponents(key, 1):]
	return strings.HasPrefix(kind, "deletion\x00") || strings.HasPrefix(kind, "refs\x00") || strings.HasPrefix(kind, "override\x00")
}

// memoryIndex holds a base's resident tables and live locks in copy-on-write trees.
type memoryIndex struct {
	records    [tableResidentEnd]*btree.BTreeG[treeEntry[item]]
	locksByKey *btree.BTreeG[treeEntry[VersionedFile]] // by key in tableFile
	locksByID  *btree.BTreeG[treeEntry[VersionedFile]]
	usages     usageTable
	newest     *residentMap
}

// residentMap has the resident records of the newest base, or of the one that a merge is
// building. All bases share it, because a search of a tree takes several times as long.
type residentMap struct {
	items sync.Map // key -> *item
	// deletionSequences has, for each table, the sequence of the last base that lost a record.
	deletionSequences [tableResidentEnd]atomic.Uint64
	// grantingReplicas also covers the overlays.
	grantingReplicas grantingReplicas
}

func newMemoryIndex() memoryIndex {
	created := memoryIndex{
		locksByKey: newTree[VersionedFile](), locksByID: newTree[VersionedFile](),
		usages: usageTable{}, newest: &residentMap{},
	}
	for table := range created.records {
		created.records[table] = newTree[item]()
	}
	return created
}

// clone takes time only per user. It must not run concurrently with a write.
func (m *memoryIndex) clone() memoryIndex {
	cloned := memoryIndex{
		locksByKey: m.locksByKey.Clone(), locksByID: m.locksByID.Clone(),
		usages: maps.Clone(m.usages), newest: m.newest,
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
		err = stored.file.decode(stored.encoded)
	case key[0] == tableLFSObject:
		stored.decoded = new(LFSObject)
		err = recordDecoder.Unmarshal(stored.encoded, stored.decoded)
	case key[0] == tableEpoch:
		stored.decoded = &Marker{}
	case isResident(key[0]):
		stored.decoded = residentRecords[key[0]]()
		err = recordDecoder.Unmarshal(stored.encoded, stored.decoded)
	}
	if err != nil {
		return item{}, fmt.Errorf("%w: decode record %q: %w", ErrCorrupt, key, err)
	}
	return stored, nil
}

// loadStored adds a key from Pebble or a snapshot, if its table belongs in memory.
func (m *memoryIndex) loadStored(key string, stored item) (err error) {
	m.newest.grantingReplicas.noteKey(key)
	if key[0] < tableResidentEnd {
		if stored, err = decodeIndexed(key, stored); err == nil {
			m.applyRow(row{key: key, item: stored}, 0)
		}
	}
	return err
}

// applyRow takes a row that decodeIndexed has decoded, for the base with this sequence.
func (m *memoryIndex) applyRow(next row, sequence uint64) {
	table := next.key[0]
	if isResident(table) && hasUsage(table) {
		if previous := findInTree(m.records[table], next.key); previous != nil {
			m.usages.addRecord(next.key, previous.decoded, -1)
		}
		m.usages.addRecord(next.key, next.decoded, 1)
	}
	switch {
	case table == tableHeld:
		m.replaceLock(replaceTable(next.key, tableFile), next.file)
	case !isResident(table) || isRefNameMarker(next.key):
	case next.exists():
		stored := &item{version: next.version, decoded: next.decoded}
		m.records[table].ReplaceOrInsert(treeEntry[item]{next.key, stored})
		m.newest.items.Store(next.key, stored)
	default:
		m.records[table].Delete(treeEntry[item]{key: next.key})
		m.newest.deletionSequences[table].Store(sequence)
		m.newest.items.Delete(next.key)
	}
}

// replaceLock stores a held file, or removes it if file is nil.
func (m *memoryIndex) replaceLock(key string, file *VersionedFile) {
	change := m.locksByKey.ReplaceOrInsert
	if file == nil {
		change = m.locksByKey.Delete
	}
	previous, wasHeld := change(treeEntry[VersionedFile]{key, file})
	m.usages.replaceRecord(key, getDecodedFile(previous.value), getDecodedFile(file))
	// The migration of a sidecar's lock gives its id to the owner, whose key precedes that of the sidecar.
	if wasHeld && findInTree(m.locksByID, previous.value.Lock.ID) == previous.value {
		m.locksByID.Delete(treeEntry[VersionedFile]{key: previous.value.Lock.ID})
	}
	if file != nil {
		m.locksByID.ReplaceOrInsert(treeEntry[VersionedFile]{file.Lock.ID, file})
	}
}

// getRecord returns a resident record of the base with this sequence.
func (m *memoryIndex) getRecord(key string, sequence uint64) item {
	value, exists := m.newest.items.Load(key)
	switch {
	case exists && value.(*item).version <= sequence:
		return *value.(*item)
	case !exists && m.newest.deletionSequences[key[0]].Load() <= sequence:
		return item{}
	}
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
