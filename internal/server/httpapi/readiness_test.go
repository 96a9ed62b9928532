package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

func TestRequestsAreHeldOnlyAtTheStartOfACatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyTime := time.Now().Add(time.Minute)
		replica := readiness{getStatus: func() consensus.Status { return consensus.Status{IsCaughtUp: !time.Now().Before(readyTime)} }}
		requireAnswer := func(isServed bool, expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			require.Equal(t, isServed, replica.waitUntilReady(t.Context()) == nil)
			require.Equal(t, expectedDelay, time.Since(start))
		}
		requireAnswer(false, readinessTimeout)
		time.Sleep(maxStartupDuration)
		requireAnswer(false, 0)
		time.Sleep(time.Minute)
		requireAnswer(true, 0)

		readyTime = time.Now().Add(time.Second)
		requireAnswer(true, time.Second)
	})
}
