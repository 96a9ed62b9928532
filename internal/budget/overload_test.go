package budget

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPoolIsHalvedOnlyWhileBusyCoresServePriorityRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolSize, stepCount, stepDuration = 2, 3, 10 * time.Millisecond
		budget, cpuTime := New(poolSize, 1<<30), time.Duration(0)
		budget.overload.coreCount, budget.overload.readCPUTime = 4, func() time.Duration { return cpuTime }
		// timeRequests returns the duration of poolSize requests after a second in which busyCoreCount cores were used.
		timeRequests := func(busyCoreCount int, hasLocks bool) time.Duration {
			time.Sleep(sampleInterval)
			budget.resizePool()
			time.Sleep(time.Second)
			cpuTime += time.Duration(busyCoreCount) * time.Second
			if hasLocks {
				budget.NotePriorityRequest()
			}
			startTime := time.Now()
			var requests sync.WaitGroup
			for index := range poolSize {
				ctx := budget.OpenAccount(t.Context(), fmt.Sprint("user", index), time.Second)
				requests.Go(func() {
					assert.NoError(t, Compute(ctx, func() error {
						for range stepCount {
							time.Sleep(stepDuration)
							Yield(ctx)
						}
						return nil
					}))
				})
			}
			requests.Wait()
			return time.Since(startTime)
		}
		require.Equal(t, stepCount*stepDuration, timeRequests(2, true), "with idle cores")
		require.Equal(t, stepCount*stepDuration, timeRequests(4, false), "with only bulk work")
		require.Equal(t, poolSize*stepCount*stepDuration, timeRequests(4, true))
		require.Equal(t, stepCount*stepDuration, timeRequests(2, true), "after the load has fallen")
	})
}
