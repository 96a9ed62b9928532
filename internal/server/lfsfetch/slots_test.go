package lfsfetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotsGoToTheHighestPriorityAndYieldToClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool slotPool
		require.NoError(t, pool.acquire(t.Context(), PriorityHistory, slotCount))
		grants := make(chan Priority, priorityCount)
		for _, priority := range []Priority{PriorityHistory, PriorityTrunk, PriorityAtRisk, PriorityTip, PriorityUrgent} {
			go func() {
				if pool.acquire(t.Context(), priority, 1) == nil {
					grants <- priority
				}
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, pool.acquire(ctx, PriorityUrgent, 1), context.DeadlineExceeded)

		pool.addRequested(1)
		for _, expected := range []Priority{PriorityUrgent, PriorityAtRisk} {
			pool.release(1)
			require.Equal(t, expected, <-grants)
		}
		pool.release(1)
		synctest.Wait()
		require.Empty(t, grants, "a fetch for a client has the free slot")
		pool.addRequested(-1)
		for _, expected := range []Priority{PriorityTrunk, PriorityTip, PriorityHistory} {
			require.Equal(t, expected, <-grants)
			pool.release(1)
		}
		require.Equal(t, int64(slotCount-1), pool.usedCount)
	})
}
