package admin

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWatchdogCancelsACommandOnlyAfterConsecutiveFailedProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probeCount := 0
		probe := func(context.Context) bool {
			probeCount++
			return probeCount == 3 || probeCount == 6
		}
		err := runWithWatchdog(t.Context(), probe, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorContains(t, err, "has not answered for 30s")
		require.Equal(t, 9, probeCount)
	})
}
