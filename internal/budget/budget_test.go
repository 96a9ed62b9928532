package budget

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestAFullLimiterQueuesThenRefusesWithARetryTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(Limits{Name: "clones", SlotCount: 2, UserSlotCount: 1})
		require.NoError(t, limiter.Acquire(t.Context(), "alice", time.Minute))
		require.EqualError(t, limiter.Acquire(t.Context(), "alice", time.Minute),
			"Your other requests are at one user's limit for clones. Nothing was changed. Retry after 1 s.")
		require.NoError(t, limiter.Acquire(t.Context(), "bob", time.Minute))

		var refusal *api.Refusal
		require.ErrorAs(t, limiter.Acquire(t.Context(), "carol", time.Minute), &refusal)
		require.Equal(t, api.CodeUnavailable, refusal.Code)
		require.Equal(t, 1, refusal.RetryAfterSeconds)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, limiter.Acquire(ctx, "carol", time.Minute), context.DeadlineExceeded)

		time.AfterFunc(time.Second, func() { limiter.Release("bob") })
		require.NoError(t, limiter.Acquire(t.Context(), "carol", time.Minute))
		require.Equal(t, Statistics{Limits: limiter.limits, HeldCount: 2, AdmissionCount: 3, RefusalCount: 2}, limiter.GetStatistics())
	})
}

func TestUsersTakeTurnsHoweverManyRequestsEachHasQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(Limits{Name: "pushes", SlotCount: 1, UserSlotCount: 1})
		require.NoError(t, limiter.Acquire(t.Context(), "a", time.Hour))
		var order []string
		var requests sync.WaitGroup
		for user := range strings.SplitSeq("aaaabbc", "") {
			requests.Go(func() {
				if limiter.Acquire(t.Context(), user, time.Hour) == nil {
					order = append(order, user)
					limiter.Release(user)
				}
			})
			synctest.Wait()
		}
		limiter.Release("a")
		requests.Wait()
		require.Equal(t, "abcabaa", strings.Join(order, ""))
		require.Empty(t, limiter.heldCounts)
		require.Empty(t, limiter.queues)
	})
}

func TestOneUserCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(Limits{Name: "pushes", SlotCount: 1, UserSlotCount: 1})
		for range 1 + maxUserWaitingCount {
			go func() { _ = limiter.Acquire(t.Context(), "alice", time.Hour) }()
		}
		synctest.Wait()
		start := time.Now()
		require.ErrorContains(t, limiter.Acquire(t.Context(), "alice", time.Hour), "Retry after 60 s.")
		require.Zero(t, time.Since(start))
		time.AfterFunc(time.Second, func() { limiter.Release("alice") })
		time.AfterFunc(2*time.Second, func() { limiter.Release("alice") })
		require.NoError(t, limiter.Acquire(t.Context(), "bob", time.Minute))
	})
}

// startComputing starts a request that computes for duration, and returns once it has a core or waits for one.
func startComputing(t *testing.T, budget *Budget, user string, duration time.Duration) {
	ctx := budget.OpenAccount(t.Context(), user, time.Hour)
	go func() {
		_ = Compute(ctx, func() error {
			select {
			case <-time.After(duration):
			case <-ctx.Done():
			}
			return nil
		})
	}()
	synctest.Wait()
}

func measureWaitForCore(t *testing.T, budget *Budget, user string) time.Duration {
	start := time.Now()
	require.NoError(t, Compute(budget.OpenAccount(t.Context(), user, time.Hour), func() error { return nil }))
	return time.Since(start)
}

func TestLongWorkDelaysOtherUsersByOneTimeSliceAndItsOwnUserUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(2, 1<<30)
		for range 16 {
			startComputing(t, budget, "alice", time.Minute)
		}
		require.Equal(t, 2, budget.userCores.GetStatistics().HeldCount)
		require.Equal(t, timeSlice, measureWaitForCore(t, budget, "bob"))
		require.Greater(t, measureWaitForCore(t, budget, "alice"), 7*time.Minute)
	})
}

func TestAPausedRequestHoldsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(1, 1<<30)
		ctx := budget.OpenAccount(t.Context(), "alice", time.Hour)
		countHeld := func() int { return budget.cores.GetStatistics().HeldCount }
		require.NoError(t, Compute(ctx, func() error {
			return Compute(ctx, func() error {
				require.Equal(t, 1, countHeld())
				resumeFirst, resumeSecond := Pause(ctx), Pause(ctx)
				require.Zero(t, measureWaitForCore(t, budget, "bob"))
				resumeFirst()
				require.Zero(t, countHeld())
				resumeSecond()
				require.Equal(t, 1, countHeld())
				return nil
			})
		}))
		require.Zero(t, countHeld())
		require.Zero(t, budget.userCores.GetStatistics().HeldCount)
	})
}

func TestAPausedRequestResumesAlthoughItsUsersOtherRequestsNeverEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(2, 1<<30)
		ctx := budget.OpenAccount(t.Context(), "alice", time.Hour)
		start := time.Now()
		require.NoError(t, Compute(ctx, func() error {
			defer Pause(ctx)()
			startComputing(t, budget, "alice", time.Hour)
			startComputing(t, budget, "alice", time.Hour)
			return nil
		}))
		require.Equal(t, maxResumeWait, time.Since(start))
	})
}

func TestGrowingReservationsStayWithinTheBudgetAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes, largestBytes = 1 << 30, 2 << 30
		budget := New(2, memoryBytes)
		var usedBytes, excessCount, finishedCount atomic.Int64
		var requests sync.WaitGroup
		for index := range 200 {
			requests.Go(func() {
				ctx := budget.OpenAccount(t.Context(), fmt.Sprint("user", index%20), time.Hour)
				defer ReleaseMemory(ctx)
				var heldBytes int64
				for byteCount := int64(1 << 20); byteCount <= largestBytes>>(index%8); byteCount *= 2 {
					if Reserve(ctx, byteCount) != nil {
						return
					}
					if usedBytes.Add(byteCount-heldBytes) > memoryBytes+largestBytes {
						excessCount.Add(1)
					}
					heldBytes = byteCount
					time.Sleep(time.Second)
				}
				usedBytes.Add(-heldBytes)
				finishedCount.Add(1)
			})
		}
		requests.Wait()
		require.Zero(t, excessCount.Load())
		require.EqualValues(t, 200, finishedCount.Load())
		for _, statistics := range budget.ListStatistics() {
			require.Zero(t, statistics.HeldCount, statistics.Name)
		}
	})
}

func TestASmallReservationDoesNotWaitBehindLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(2, 1<<30)
		for index := range 16 {
			go func() { _ = Reserve(budget.OpenAccount(t.Context(), fmt.Sprint("user", index), time.Hour), 1<<30) }()
		}
		synctest.Wait()
		start := time.Now()
		require.NoError(t, Reserve(budget.OpenAccount(t.Context(), "user0", time.Hour), 100<<20))
		require.Zero(t, time.Since(start))
	})
}
