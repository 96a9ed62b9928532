package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/filekey"
)

const testKeys = RepositoryKeys("game")

func getTestFile(name string) FileID {
	return FileID{Repository: string(testKeys), Scope: "default", Key: filekey.Key(name)}
}

func openTestStore(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	store, err := Open("state", Options{FS: fs, CacheSize: 1 << 20, MemTableSize: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func flushStore(t testing.TB, store *Store) {
	t.Helper()
	if _, err := store.Flush(); err != nil {
		t.Fatal(err)
	}
}

func buildTestCommand(t testing.TB, store *Store, evaluate func(*Txn)) []byte {
	t.Helper()
	encoded, err := store.Evaluate(func(txn *Txn) error {
		evaluate(txn)
		return nil
	})
	require.NoError(t, err)
	return encoded
}

// buildLockCommand sets a file's lock, or writes a release marker if lockID is empty.
func buildLockCommand(t testing.TB, store *Store, name, lockID string) []byte {
	t.Helper()
	return buildTestCommand(t, store, func(txn *Txn) {
		file := File{Path: name, LinkCount: 1}
		if lockID != "" {
			file.Lock = &Lock{ID: lockID, Holder: "alice"}
		}
		getTestFile(name).Record().Put(txn, file)
	})
}

func applyCommands(t testing.TB, store *Store, commands ...[]byte) []uint64 {
	t.Helper()
	results, err := store.Apply(store.GetAppliedIndex()+1, commands)
	require.NoError(t, err)
	return results
}

func readValue[T any](t testing.TB, store *Store, read func(*View) T) (value T) {
	t.Helper()
	err := store.Read(func(view *View) error {
		value = read(view)
		return nil
	})
	require.NoError(t, err)
	return value
}

func listLockIDs(view *View) (ids []string) {
	for file := range view.ScanLocks(string(testKeys), "", "") {
		if view.FindLock(string(testKeys), file.Lock.ID) == file {
			ids = append(ids, file.Lock.ID)
		}
	}
	return ids
}
