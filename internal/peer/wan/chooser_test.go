package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferMovesToTCPWhileUDPIsThrottledOrLossy(t *testing.T) {
	t.Parallel()
	throttled := officeLink
	throttled.delay = 20 * time.Millisecond
	lossy := throttled
	throttled.udpPacketsPerSecond, lossy.udpLossRate = 300, 0.3
	for name, model := range map[string]linkModel{"throttled": throttled, "lossy": lossy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				s := newSimulation(t, seed, model)
				s.enableTCP()
				transfer := s.addTransfer(Bulk, 8<<20)
				duration := s.runUntilRead(transfer)
				first := s.paths[0].GetStatistics()
				t.Logf("seed %d: %v, %d bytes by TCP, %d by UDP", seed, duration, first.TCPBytes, first.UDPBytes)
				require.Greater(t, first.TCPBytes, first.UDPBytes, "seed %d", seed)

				// The transfer stays on TCP after the comparison, which follows two settling periods.
				transfer.totalBytes = 1e12
				s.links[0].rate = 10e6
				s.runFor(2 * time.Second)
				require.Equal(t, first.UDPBytes, s.paths[0].GetStatistics().UDPBytes, "seed %d", seed)
			}
		})
	}
}
