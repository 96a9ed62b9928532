package blobstore

import (
	"context"
	"crypto/sha256"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A Put that ends between its rename and its sync leaves a file that a power loss can remove.
func TestObjectCountsAsStoredOnlyAfterItsDirectoriesAreSynced(t *testing.T) {
	root, id := t.TempDir(), ID(sha256.Sum256(make([]byte, 100)))
	interrupted, err := OpenDirectory(root)
	require.NoError(t, err)
	interrupted.syncPaths = func(...string) error { return syscall.EIO }
	_, err = putZeros(t.Context(), interrupted, 100)
	require.ErrorIs(t, err, syscall.EIO)
	_, err = interrupted.Stat(t.Context(), "game", id)
	require.ErrorIs(t, err, syscall.EIO)

	restarted, err := OpenDirectory(root)
	require.NoError(t, err)
	var syncedPaths []string
	restarted.syncPaths = func(paths ...string) error {
		syncedPaths = append(syncedPaths, paths...)
		return nil
	}
	for range 2 {
		_, err = restarted.Stat(t.Context(), "game", id)
		require.NoError(t, err)
	}
	shardPath := filepath.Dir(restarted.GetPath("game", id))
	require.Equal(t, []string{shardPath, filepath.Join(root, "objects/game"), filepath.Join(root, "objects")}, syncedPaths)
}

func TestPutSyncsOnlyInsideItsGateAndSyncsTheRootOncePerNamespace(t *testing.T) {
	root := t.TempDir()
	store, err := OpenDirectory(root)
	require.NoError(t, err)
	isInside, entryCount := false, 0
	ctx := WithSyncGate(t.Context(), func(context.Context) (func(), error) {
		isInside = true
		entryCount++
		return func() { isInside = false }, nil
	})
	var pathCounts []int
	store.syncPaths = func(paths ...string) error {
		require.True(t, isInside)
		pathCounts = append(pathCounts, len(paths))
		return nil
	}
	for _, size := range []int{100, 101} {
		_, err = putZeros(ctx, store, size)
		require.NoError(t, err)
	}
	require.Equal(t, []int{3, 2}, pathCounts)
	require.Equal(t, 4, entryCount, "one entry for each file and one for its name")

	closedCtx := WithSyncGate(t.Context(), func(context.Context) (func(), error) { return nil, context.Canceled })
	_, err = putZeros(closedCtx, store, 102)
	require.ErrorIs(t, err, context.Canceled)
}

func TestAnObjectFromPutGroupCountsAsStoredOnlyAfterItsDirectoryIsSynced(t *testing.T) {
	store, err := OpenDirectory(t.TempDir())
	require.NoError(t, err)
	content := make([]byte, 100)
	_, err = putZeros(t.Context(), store, len(content)) // It leaves the shard synced.
	require.NoError(t, err)
	store.syncPaths = func(...string) error { return syscall.EIO }
	require.NoError(t, store.PutGroup(t.Context(), "game", [][]byte{content}))
	_, err = store.Stat(t.Context(), "game", sha256.Sum256(content))
	require.ErrorIs(t, err, syscall.EIO)
}
