package consensus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/budget"
)

func newUserContext(t *testing.T, user string) context.Context {
	return budget.New(1, 1<<30).OpenAccount(t.Context(), user, time.Minute)
}

func TestOneUsersUrgentBytesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission()
		isBulk := func(user string, byteCount int) bool {
			command, err := a.admitCommand(newUserContext(t, user), byteCount)
			require.NoError(t, err)
			a.releaseCommand(command)
			return command.isBulk()
		}
		require.True(t, isBulk("alice", maxUrgentCommandBytes+1))
		const commandBytes = 10_000
		urgentBytes := 0
		for range 1000 {
			if !isBulk("alice", commandBytes) {
				urgentBytes += commandBytes
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.InEpsilon(t, 10*userUrgentBytesPerSecond, urgentBytes, 0.05)
		require.False(t, isBulk("alice", maxSmallCommandBytes))
		require.False(t, isBulk("bob", maxUrgentCommandBytes))
	})
}

func TestABatchOfSmallRequestsIsUrgentWithinTheSharedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission()
		isBulk := func(requestCount, byteCount int) bool {
			command, err := a.admitCommand(WithBatchSize(t.Context(), requestCount), byteCount)
			require.NoError(t, err)
			a.releaseCommand(command)
			return command.isBulk()
		}
		const requestCount, batchBytes = 100, 100 * maxSmallCommandBytes
		require.True(t, isBulk(1, maxUrgentCommandBytes+1))
		require.True(t, isBulk(requestCount, batchBytes+1))
		require.False(t, isBulk(1, maxUrgentCommandBytes))
		require.False(t, isBulk(requestCount, batchBytes))
		require.False(t, isBulk(requestCount, batchBytes))
		require.True(t, isBulk(requestCount, batchBytes), "the third batch exceeds the burst of sharedUrgentBytesPerSecond")
	})
}

func TestABulkCommandWaitsOnlyForItsOwnUsersWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission()
		admit := func(user string, byteCount int) (admittedCommand, error) {
			ctx, cancel := context.WithTimeout(newUserContext(t, user), time.Second)
			defer cancel()
			return a.admitCommand(ctx, byteCount)
		}
		first, err := admit("alice", MaxCommandBytes)
		require.NoError(t, err)
		_, err = admit("alice", 240_000)
		require.ErrorIs(t, err, ErrCongested)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
		_, err = admit("alice", 200)
		require.NoError(t, err)
		_, err = admit("bob", 240_000)
		require.NoError(t, err)
		a.releaseCommand(first)
		_, err = admit("alice", 240_000)
		require.NoError(t, err)
	})
}
