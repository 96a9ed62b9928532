package feed

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestScanSlotsGoToTheNewestAndTheOldestCursorInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue scanQueue
		var order []uint64
		var readers sync.WaitGroup
		for _, sequence := range []uint64{3, 1, 5, 2, 4} {
			readers.Go(func() {
				require.NoError(t, queue.acquireSlot(t.Context(), sequence))
				order = append(order, sequence)
				queue.releaseSlot()
			})
		}
		synctest.Wait()
		queue.releaseSlot()
		readers.Wait()
		require.Equal(t, []uint64{5, 1, 4, 2, 3}, order)
	})
}

func TestAReplyEndsInTimeWhileOthersHoldTheScanSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.setHolder(api.DefaultScope, "", "Free")
		query := Query{Repository: testRepository, Cursor: r.getChanges(Query{}).Cursor}
		r.setHolder(api.DefaultScope, "alice", "Harbor")
		r.scanSlots.freeSlotCount = 0

		startTime := time.Now()
		changes, _, err := r.GetChanges(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, replyTimeout, time.Since(startTime))
		require.Equal(t, api.Changes{Records: []api.Record{}, Cursor: query.Cursor, HasMore: true}, changes.Envelope)

		r.scanSlots.releaseSlot()
		require.Len(t, r.getChanges(query).Records, 1)
	})
}
