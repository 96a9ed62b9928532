package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/wire"
)

func TestBulkBatchesThatNoAppendTakesAreBounded(t *testing.T) {
	payload, follower := make([]byte, 1<<20), &Core{}
	batchCount := uint64(3 * maxBulkCacheBytes / len(payload))
	for sequence := range batchCount {
		follower.now += time.Millisecond
		follower.bulkBatches.addBatch(wire.BatchID{Sequence: sequence}, payload, follower.now)
		follower.runBulkTimers()
		require.LessOrEqual(t, len(follower.bulkBatches)*len(payload), maxBulkCacheBytes)
	}
	for age := range uint64(maxBulkCacheBytes / 2 / len(payload)) {
		require.True(t, follower.bulkBatches.removeBatch(wire.BatchID{Sequence: batchCount - 1 - age}), "the batch of age %d", age)
	}
}
