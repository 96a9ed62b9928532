package blobstore_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

type partialsFixture struct {
	*blobstore.Partials
	t       *testing.T
	store   *blobstore.Directory
	content []byte
	key     blobstore.PartialKey
}

func newPartialsFixture(t *testing.T, lifetime time.Duration) *partialsFixture {
	store, err := blobstore.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	content := make([]byte, 2*blobstore.MinResumableSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	object := blobstore.Object{ID: sha256.Sum256(content), Size: int64(len(content))}
	return &partialsFixture{blobstore.NewPartials(lifetime), t, store, content, blobstore.PartialKey{Namespace: "game", Owner: "alice", Object: object}}
}

func (f *partialsFixture) putFrom(key blobstore.PartialKey, offset int64, rest io.Reader) error {
	return f.Resume(f.t.Context(), key, offset, rest, func(ctx context.Context, content io.Reader) error {
		return blobstore.PutObject(ctx, f.store, key.Namespace, key.Object, content)
	})
}

func (f *partialsFixture) putAndCut(key blobstore.PartialKey, offset int64, sent []byte) {
	require.ErrorIs(f.t, f.putFrom(key, offset, io.MultiReader(bytes.NewReader(sent), iotest.ErrReader(io.ErrClosedPipe))), io.ErrClosedPipe)
}

func TestPutResumesFromTheLongestPrefixOfItsOwner(t *testing.T) {
	f := newPartialsFixture(t, time.Hour)
	f.putAndCut(f.key, 0, f.content[:1000])
	f.putAndCut(f.key, 1000, f.content[1000:5000])
	f.putAndCut(f.key, 0, f.content[:10])
	require.EqualValues(t, 5000, f.GetOffset(f.key))
	require.ErrorIs(t, f.putFrom(f.key, 5001, bytes.NewReader(f.content[5001:])), blobstore.ErrPrefixMissing)
	otherKey := f.key
	otherKey.Owner = "bob"
	require.ErrorIs(t, f.putFrom(otherKey, 5000, bytes.NewReader(f.content[5000:])), blobstore.ErrPrefixMissing)
	require.NoError(t, f.putFrom(f.key, 4000, bytes.NewReader(f.content[4000:])))
	require.Zero(t, f.GetOffset(f.key))
}

func TestPutResumesWhileTheCutOneStillWaits(t *testing.T) {
	f := newPartialsFixture(t, time.Hour)
	silent, connection := io.Pipe()
	result := make(chan error)
	go func() {
		result <- f.putFrom(f.key, 0, io.MultiReader(bytes.NewReader(f.content[:blobstore.MinResumableSize]), silent))
	}()
	require.Eventually(t, func() bool { return f.GetOffset(f.key) == blobstore.MinResumableSize }, time.Minute, time.Millisecond)
	require.NoError(t, f.putFrom(f.key, blobstore.MinResumableSize, bytes.NewReader(f.content[blobstore.MinResumableSize:])))
	require.NoError(t, connection.Close())
	require.Error(t, <-result)
}

func TestWrongPrefixIsRefusedAndDropped(t *testing.T) {
	f := newPartialsFixture(t, time.Hour)
	f.putAndCut(f.key, 0, make([]byte, 1000))
	require.ErrorIs(t, f.putFrom(f.key, 1000, bytes.NewReader(f.content[1000:])), blobstore.ErrInvalidContent)
	require.Zero(t, f.GetOffset(f.key))
	_, err := f.store.Stat(t.Context(), f.key.Namespace, f.key.Object.ID)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
}

func TestPrefixesAreLimitedInCountSizeAndAge(t *testing.T) {
	f := newPartialsFixture(t, time.Hour)
	keys := make([]blobstore.PartialKey, 40)
	for index := range keys {
		keys[index] = f.key
		keys[index].Object.ID[0] = byte(index)
		f.putAndCut(keys[index], 0, f.content[:100])
	}
	listKept := func() (indexes []int) {
		for index, key := range keys {
			if f.GetOffset(key) > 0 {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	require.Len(t, listKept(), 32)
	f.LimitSize(keys[20], 250)
	require.Equal(t, []int{20, 38, 39}, listKept())
	f.Drop(func(key blobstore.PartialKey) bool { return key == keys[38] })
	require.Equal(t, []int{20, 39}, listKept())

	f = newPartialsFixture(t, time.Millisecond)
	f.putAndCut(f.key, 0, f.content[:100])
	require.Eventually(t, func() bool { return f.GetOffset(f.key) == 0 }, time.Minute, time.Millisecond)
}
