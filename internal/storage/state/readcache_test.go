package state

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/internal/git/oid"
)

// cacheTestRecord is a record of a table that is read in one of the cached ways.
type cacheTestRecord struct {
	write func(txn *Txn, name string, isDeleted bool)
	// read returns 0 for an absent record.
	read func(view *View, name string) (version uint64)
}

func newPointRecord[T any](getKey func(name string) Key[T]) cacheTestRecord {
	return cacheTestRecord{
		write: func(txn *Txn, name string, isDeleted bool) {
			if getKey(name).Put(txn, *new(T)); isDeleted {
				getKey(name).Delete(txn)
			}
		},
		read: func(view *View, name string) uint64 { return getKey(name).GetVersion(view) },
	}
}

func newGroupRecord[T any](getKey func(name string) Key[T], getGroup func(name string) Range[T]) cacheTestRecord {
	record := newPointRecord(getKey)
	record.read = func(view *View, name string) uint64 {
		for range getGroup(name).Scan(view) {
			return getKey(name).GetVersion(view)
		}
		return 0
	}
	return record
}

var cacheTestRecords = map[string]cacheTestRecord{
	"file":     newPointRecord(func(name string) Key[File] { return getTestFile(name).Record() }),
	"marker":   newPointRecord(testKeys.ReplayedPush),
	"resident": newPointRecord(testKeys.Branch),
	"deletion": newPointRecord(testKeys.BranchDeletion),
	"group":    newPointRecord(GroupKey),
	"purge":    newPointRecord(func(name string) Key[Tombstone] { return testKeys.Tombstone([32]byte{name[0]}) }),
	"anchor": newGroupRecord(
		func(name string) Key[oid.ID] { return getTestFile(name).Anchor(0, oid.ID{1}) },
		func(name string) Range[oid.ID] { return getTestFile(name).Anchors(0) }),
	"reuse": newGroupRecord(
		func(name string) Key[oid.ID] { return Key[oid.ID](testKeys.Reuse("s", oid.ID{0, name[0]}, "key")) },
		func(name string) Range[oid.ID] { return Range[oid.ID](testKeys.Reuses("s", oid.ID{0, name[0]})) }),
}

func TestOldAndNewViewsMatchAModelWhateverIsCached(t *testing.T) {
	type recordID struct{ table, name string }
	tables, names := slices.Sorted(maps.Keys(cacheTestRecords)), []string{"a", "b", "c"}
	rapid.Check(t, func(rt *rapid.T) {
		store, peer := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
		store.cache.filterThreshold = int64(rapid.IntRange(1, 20).Draw(rt, "filterThreshold"))
		versions, openViews := map[recordID]uint64{}, map[*View]map[recordID]uint64{}
		defer func() {
			for view := range openViews {
				view.revision.release()
			}
			store.Close()
			peer.Close()
		}()
		write := func(rt *rapid.T, stores ...*Store) {
			id := recordID{rapid.SampledFrom(tables).Draw(rt, "table"), rapid.SampledFrom(names).Draw(rt, "name")}
			isDeleted := id.table != "file" && rapid.Bool().Draw(rt, "isDeleted")
			command := buildTestCommand(t, peer, func(txn *Txn) { cacheTestRecords[id.table].write(txn, id.name, isDeleted) })
			for _, target := range stores {
				versions[id] = applyCommands(t, target, command)[0]
			}
			if isDeleted {
				delete(versions, id)
			}
		}
		rt.Repeat(map[string]func(*rapid.T){
			"write": func(rt *rapid.T) { write(rt, store, peer) },
			"write and merge": func(rt *rapid.T) {
				write(rt, store, peer)
				require.NoError(rt, store.waitForMerge(store.sealOverlay()))
			},
			"skip a write by a snapshot": func(rt *rapid.T) {
				write(rt, peer)
				var stream bytes.Buffer
				readValue(t, peer, func(view *View) int64 { return must(view.WriteTo(&stream)) })
				require.NoError(rt, must(store.stage(&stream, nil)).Install())
			},
			"open a view":      func(*rapid.T) { openViews[&View{revision: must(store.acquireRevision())}] = maps.Clone(versions) },
			"wait for filters": func(*rapid.T) { store.cache.builds.Wait() },
			"read": func(rt *rapid.T) {
				for view, expected := range openViews {
					for _, table := range tables {
						for _, name := range names {
							actual := cacheTestRecords[table].read(view, name)
							require.Equal(rt, expected[recordID{table, name}], actual, "version of %s %s", table, name)
						}
					}
				}
			},
		})
	})
}

func TestFilterGrowsWithItsTableAndLosesNoKeyThatIsWrittenMeanwhile(t *testing.T) {
	const batchSize, keyCount = 1 << 12, 5 * minFilterCapacity / 4
	store := must(Open("state", Options{FS: vfs.NewMem()}))
	defer store.Close()
	store.overlaySize = batchSize
	getKey := func(index int) Key[Marker] { return testKeys.ReplayedPush(strconv.Itoa(index)) }
	var reads sync.WaitGroup
	for start := 0; start < keyCount; start += batchSize {
		applyCommands(t, store, buildTestCommand(t, store, func(txn *Txn) {
			for index := range batchSize {
				getKey(start+index).Put(txn, Marker{})
			}
		}))
		reads.Go(func() {
			_ = store.Read(func(view *View) error {
				for index := 0; index < start+2*batchSize; index += 61 {
					if version := getKey(index).GetVersion(view); index < start+batchSize && version == 0 {
						t.Errorf("key %d is missing", index)
					}
				}
				return nil
			})
		})
	}
	reads.Wait()
	flushStore(t, store)
	store.cache.builds.Wait()
	filter, passedCount := store.cache.tables[tableReplayedPush].published.Load(), 0
	require.Greater(t, filter.capacity, int64(keyCount))
	for index := range keyCount {
		require.True(t, filter.mayContain(getKey(index).raw))
		if filter.mayContain(getKey(keyCount + index).raw) {
			passedCount++
		}
	}
	require.Less(t, passedCount, keyCount/100)
}
