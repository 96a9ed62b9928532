package blobstore_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

func openDirectory(t testing.TB, root string) (*blobstore.Directory, string) {
	t.Helper()
	store, err := blobstore.OpenDirectory(root)
	require.NoError(t, err)
	id, err := store.GetID(t.Context())
	require.NoError(t, err)
	return store, id
}

func requireNoSpools(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	if len(entries) > 0 {
		t.Fatalf("%s still has %v", directory, entries)
	}
}

func TestDirectory(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	store, _ := openDirectory(t, root)
	runStoreTests(t, store)
	requireNoSpools(t, filepath.Join(root, "incoming"))
}

func TestReopenKeepsIDAndObjectsAndDropsSpools(t *testing.T) {
	root := t.TempDir()
	store, id := openDirectory(t, root)
	object, _ := putRandomObject(t, store, "game", 100)
	spool, err := store.CreateSpool(object)
	require.NoError(t, err)
	defer spool.Close()

	reopened, reopenedID := openDirectory(t, root)
	requireContent(t, reopened, "game", object)
	requireNoSpools(t, filepath.Join(root, "incoming"))
	if _, otherID := openDirectory(t, t.TempDir()); reopenedID != id || otherID == id {
		t.Fatalf("id %q became %q, and another store has %q", id, reopenedID, otherID)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "store.json"), []byte(`{"version": 2, "store_id": "x"}`), 0o600))
	if _, err := blobstore.OpenDirectory(root); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("error is %v, expected one that names the version", err)
	}
}

// BenchmarkPut compares a Put of 24 MB with its two limits.
func BenchmarkPut(b *testing.B) {
	object, content := generateObject(24_000_000)
	store, _ := openDirectory(b, b.TempDir())
	path := filepath.Join(b.TempDir(), "file")
	for name, run := range map[string]func(){
		"hash": func() { sha256.Sum256(content) },
		"write and fsync": func() {
			file, err := os.Create(path)
			require.NoError(b, err)
			defer os.Remove(path)
			defer file.Close()
			_, err = file.Write(content)
			require.NoError(b, err)
			require.NoError(b, file.Sync())
		},
		"put": func() {
			require.NoError(b, blobstore.PutObject(b.Context(), store, "game", object, bytes.NewReader(content)))
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(object.Size)
			for b.Loop() {
				run()
			}
		})
	}
}
