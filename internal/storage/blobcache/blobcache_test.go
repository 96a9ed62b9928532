package blobcache

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

const capacity = 20 * minObjectCost

func generateObject(random *rand.Rand, size int) (blobstore.Object, []byte) {
	content := make([]byte, size)
	binary.LittleEndian.PutUint64(content, random.Uint64())
	return blobstore.Object{ID: sha256.Sum256(content), Size: int64(size)}, content
}

func measureCost(t *testing.T, directory *blobstore.Directory) (cost int64) {
	for _, namespace := range []string{"game", "trash"} {
		for info, err := range directory.List(t.Context(), namespace) {
			require.NoError(t, err)
			cost += getCost(info.Size)
		}
	}
	return cost
}

func TestConcurrentUseStaysWithinTheCapacityAndSparesPinnedObjects(t *testing.T) {
	directory, err := blobstore.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	cache, err := Open(t.Context(), directory, "cache", capacity)
	require.NoError(t, err)
	pinned, content := generateObject(rand.New(rand.NewPCG(0, 0)), 100)
	require.NoError(t, cache.PutGroup(t.Context(), "game", [][]byte{content}))
	require.NoError(t, cache.EnableEviction(t.Context(), func(_ string, id blobstore.ID) bool { return id == pinned.ID }))
	var users sync.WaitGroup
	for seed := range uint64(4) {
		users.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 30 {
				object, content := generateObject(random, 8+random.IntN(capacity>>random.IntN(6)+minObjectCost))
				assert.NoError(t, blobstore.PutObject(t.Context(), cache, "game", object, bytes.NewReader(content)))
				switch random.IntN(4) {
				case 0:
					assert.NoError(t, cache.Delete(t.Context(), "game", object.ID))
				case 1:
					if err := cache.Move(t.Context(), "game", "trash", object.ID); !errors.Is(err, blobstore.ErrNotFound) {
						assert.NoError(t, err)
					}
				}
			}
		})
	}
	users.Wait()
	require.LessOrEqual(t, measureCost(t, directory), cache.GetUsage().StoredBytes)
	require.NoError(t, cache.evictExcess(t.Context()))
	require.LessOrEqual(t, cache.GetUsage().StoredBytes, int64(capacity))
	require.FileExists(t, directory.GetPath("game", pinned.ID))
}

func TestReopenedCacheEvictsTheOldestObjectsOnceItMay(t *testing.T) {
	directory, err := blobstore.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	var paths []string
	for index := range 4 {
		object, content := generateObject(random, capacity/2)
		require.NoError(t, blobstore.PutObject(t.Context(), directory, "game", object, bytes.NewReader(content)))
		paths = append(paths, directory.GetPath("game", object.ID))
		require.NoError(t, os.Chtimes(paths[index], time.Time{}, time.Unix(int64(1000+index), 0)))
	}
	cache, err := Open(t.Context(), directory, "cache", capacity)
	require.NoError(t, err)
	require.NoError(t, cache.evictExcess(t.Context()))
	require.Equal(t, int64(2*capacity), measureCost(t, directory), "before EnableEviction")
	require.NoError(t, cache.EnableEviction(t.Context(), func(string, blobstore.ID) bool { return false }))
	require.Equal(t, Usage{StoredBytes: capacity, Capacity: capacity, EvictedBytes: capacity}, cache.GetUsage())
	require.FileExists(t, paths[2])
	require.FileExists(t, paths[3])
}
