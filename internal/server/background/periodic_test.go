package background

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
	runner, tickCount := NewRunner(ctx, nil), 0
	getStatus := func() consensus.Status {
		tickCount++
		return consensus.Status{IsRecoveryPending: tickCount <= pendingTickCount}
	}
	runner.RunDeferrableTask(time.Millisecond, "stop the runner", getStatus, func() error {
		cancel()
		return nil
	})
	require.Greater(t, tickCount, pendingTickCount)
}
