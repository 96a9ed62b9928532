package state

import (
	"bytes"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLastGrantsSurviveAMergeARestartAndASnapshot(t *testing.T) {
	const keys = RepositoryKeys("game")
	options := Options{FS: vfs.NewMem(), CacheSize: 1 << 20, MemTableSize: 1 << 20}
	open := func(directory string) *Store {
		store, err := Open(directory, options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		return store
	}
	var snapshot bytes.Buffer
	requireGrants := func(store *Store) {
		require.NoError(t, store.Read(func(view *View) error {
			require.Equal(t, map[string]uint64{"a": 1, "removed": 1}, maps.Collect(keys.ScanLastGrants(view, "alice")))
			snapshot.Reset()
			_, err := view.WriteTo(&snapshot)
			return err
		}))
	}
	store := open("first")
	command, err := store.Evaluate(func(txn *Txn) error {
		for _, marker := range []Key[Marker]{
			keys.LastGrant("alice", "a"), keys.LastGrant("alice", "removed"), keys.LastGrant("bob", "b"), ReplicaFence("grant"),
		} {
			marker.Put(txn, Marker{})
		}
		return nil
	})
	require.NoError(t, err)
	_, err = store.Apply(1, [][]byte{command})
	require.NoError(t, err)
	requireGrants(store)
	_, err = store.Flush()
	require.NoError(t, err)
	requireGrants(store)
	require.NoError(t, store.Close())
	requireGrants(open("first"))

	restored := open("second")
	require.NoError(t, restored.Restore(&snapshot, 0))
	requireGrants(restored)
}
