package state

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTheMarkersOfDeletedRefNamesAreNotResident(t *testing.T) {
	const nameCount = 100
	listMarkers := func(index int) []Key[Marker] {
		name := "refs/heads/" + strconv.Itoa(index)
		return []Key[Marker]{testKeys.BranchDeletion(name), testKeys.RefDirectory(name), testKeys.ScopeOverride(name, "a", 1)}
	}
	requireOnDiskOnly := func(store *Store) {
		require.NoError(t, store.Read(func(view *View) error {
			require.Equal(t, 1, view.revision.memory.records[tableEpoch].Len(), "only GCEpoch is resident")
			for index := range nameCount {
				for _, key := range listMarkers(index) {
					require.EqualValues(t, 1, key.GetVersion(view))
				}
				require.Zero(t, listMarkers(nameCount + index)[0].GetVersion(view))
			}
			return nil
		}))
	}
	fileSystem := vfs.NewMem()
	store := must(Open("state", Options{FS: fileSystem}))
	applyCommands(t, store, buildTestCommand(t, store, func(txn *Txn) {
		testKeys.GCEpoch().Put(txn, Marker{})
		for index := range nameCount {
			for _, key := range listMarkers(index) {
				key.Put(txn, Marker{})
			}
		}
	}))
	flushStore(t, store)
	requireOnDiskOnly(store)

	var snapshot bytes.Buffer
	readValue(t, store, func(view *View) int64 { return must(view.WriteTo(&snapshot)) })
	follower := openTestStore(t, vfs.NewMem())
	require.NoError(t, must(follower.stage(&snapshot, nil)).Install())
	requireOnDiskOnly(follower)

	require.NoError(t, store.Close())
	store = must(Open("state", Options{FS: fileSystem}))
	defer store.Close()
	requireOnDiskOnly(store)
}

// A stale version of a marker would make replicas disagree about a command's result.
func TestCachedAndFilteredMarkersFollowLaterMerges(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	rewritten, created := testKeys.BranchDeletion("refs/heads/old"), testKeys.RefDirectory("refs/heads/new")
	getVersion := func(key Key[Marker]) uint64 {
		return readValue(t, store, func(view *View) uint64 { return key.GetVersion(view) })
	}
	mergeCommand := func(write func(*Txn)) {
		applyCommands(t, store, buildTestCommand(t, store, write))
		flushStore(t, store)
	}
	mergeCommand(func(txn *Txn) { rewritten.Put(txn, Marker{}) })
	require.EqualValues(t, 1, getVersion(rewritten))
	for range defaultFilterThreshold {
		require.Zero(t, getVersion(created))
	}
	cache := readValue(t, store, func(view *View) *readCache { return view.revision.cache })
	cache.builds.Wait()
	require.NotNil(t, cache.tables[tableEpoch].published.Load())

	mergeCommand(func(txn *Txn) {
		rewritten.Put(txn, Marker{})
		created.Put(txn, Marker{})
	})
	require.Equal(t, []uint64{2, 2}, []uint64{getVersion(rewritten), getVersion(created)})
	mergeCommand(rewritten.Delete)
	require.Zero(t, getVersion(rewritten))
}
