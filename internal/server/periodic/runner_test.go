package periodic

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

func TestDeferrableTaskWaitsWhileARecoveryIsPending(t *testing.T) {
	t.Parallel()
	const pendingTickCount = 3
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	service, tickCount := &Runner{Context: ctx}, 0
	service.GetStatus = func() consensus.Status {
		tickCount++
		return consensus.Status{IsRecoveryPending: tickCount <= pendingTickCount}
	}
	service.RunDeferrableTask(time.Millisecond, "stop the service", func() error {
		cancel()
		return nil
	})
	require.Greater(t, tickCount, pendingTickCount)
}
