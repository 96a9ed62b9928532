package lfsfetch

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

// Each fetch has failed attempts that are cut or corrupt at random offsets, and then a valid one.
func TestReaderThatReachesTheEndHasOnlyRightBytes(t *testing.T) {
	store, err := blobstore.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		object := objecttest.GenerateObject(1 + random.IntN(1<<20))
		fetcher, current := &Fetcher{logger: slog.New(slog.DiscardHandler)}, newFetch(objecttest.Repository, object.Object, nil)
		current.err = errors.New("the store has no copy, so only a spool can complete a read")
		hasCorruptAttempt := seed%2 == 0
		var readers sync.WaitGroup
		for range 4 {
			content, offset := fetcher.newReader(t.Context(), current), random.Int64N(object.Size)*random.Int64N(2)
			readers.Go(func() {
				defer content.Close()
				_, seekErr := content.Seek(offset, io.SeekStart)
				received, err := io.ReadAll(content)
				if err = errors.Join(seekErr, err); err == nil {
					assert.True(t, bytes.Equal(object.Content[offset:], received), "seed %d: wrong bytes", seed)
				} else {
					assert.True(t, hasCorruptAttempt, "seed %d: %v", seed, err)
					assert.Less(t, offset+int64(len(received)), object.Size, "seed %d: a failed read is complete", seed)
				}
			})
		}
		for remainingCount := random.IntN(3); remainingCount >= 0; remainingCount-- {
			body := bytes.Clone(object.Content)
			if index := random.IntN(len(body)); remainingCount > 0 && hasCorruptAttempt {
				body[index] ^= 1
			} else if remainingCount > 0 {
				body = body[:index]
			}
			spool, err := store.CreateSpool(object.Object)
			require.NoError(t, err)
			current.shareSpool(spool)
			require.Equal(t, remainingCount > 0, store.Put(t.Context(), objecttest.Repository, spool, bytes.NewReader(body)) != nil)
			spool.Close()
		}
		close(current.done)
		current.releaseReference()
		readers.Wait()
		require.Nil(t, current.attempt, "the spool is still open")
	}
}
