package lfsstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectGetsItsNameOnlyAfterASyncOfAllBytes(t *testing.T) {
	const content = "content"
	path := filepath.Join(t.TempDir(), "asset.bin")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o666))
	errSync := errors.New("sync failed")
	originalSync := syncFile
	t.Cleanup(func() { syncFile = originalSync })
	syncFile = func(file *os.File) error {
		written, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.Equal(t, content, string(written))
		return errSync
	}
	store := New(t.TempDir(), "")

	_, err := store.AddFile(t.Context(), path, nil)

	require.ErrorIs(t, err, errSync)
	objects, err := store.ListObjects()
	require.NoError(t, err)
	require.Empty(t, objects)
}
