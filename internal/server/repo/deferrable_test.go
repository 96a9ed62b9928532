package repo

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
	service, tickCount := &Service{ctx: ctx}, 0
	service.getStatus = func() consensus.Status {
		tickCount++
		return consensus.Status{IsRecoveryPending: tickCount <= pendingTickCount}
	}
	service.runDeferrableTask(time.Millisecond, "stop the service", func() error {
		cancel()
		return nil
	})
	require.Greater(t, tickCount, pendingTickCount)
}
