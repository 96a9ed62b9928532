package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestBulkWorkTakesTurnsOnlyWhileBusyCoresServePriorityRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Millisecond
		budget, cpuTime := New(2, 1<<30), time.Duration(0)
		budget.overload.coreCount, budget.overload.readCPUTime = 4, func() time.Duration { return cpuTime }
		ctx := budget.OpenAccount(t.Context(), "alice", time.Second)
		// timeSteps returns the wait of three steps after a second in which busyCoreCount cores were used.
		timeSteps := func(busyCoreCount int, hasLocks bool) time.Duration {
			require.NoError(t, Throttle(ctx, interval))
			time.Sleep(time.Second)
			cpuTime += time.Duration(busyCoreCount) * time.Second
			if hasLocks {
				budget.NotePriorityRequest()
			}
			startTime := time.Now()
			for range 3 {
				require.NoError(t, Throttle(ctx, interval))
			}
			return time.Since(startTime)
		}
		require.Zero(t, timeSteps(2, true), "with idle cores")
		require.Zero(t, timeSteps(4, false), "with only bulk work")
		require.Equal(t, 2*interval, timeSteps(4, true))

		require.NoError(t, Throttle(ctx, sampleInterval))
		var refusal *api.Refusal
		require.ErrorAs(t, Throttle(budget.OpenAccount(t.Context(), "bob", interval), interval), &refusal)
		require.Positive(t, refusal.RetryAfterSeconds)
		require.NoError(t, Throttle(t.Context(), interval), "without an account")
		require.NoError(t, Compute(ctx, func() error { return nil }), "other work with an account")

		require.Zero(t, timeSteps(2, true), "after the load has fallen")
	})
}
