package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkAndTCPShareALinkWithinAFactorOfTwo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		maxQueueDelay, jitter time.Duration
		isPoliced, isTCPFirst bool
	}{
		"bulk first":    {maxQueueDelay: 100 * time.Millisecond},
		"jitter":        {maxQueueDelay: 100 * time.Millisecond, jitter: 10 * time.Millisecond, isTCPFirst: true},
		"deep queue":    {maxQueueDelay: 400 * time.Millisecond, isTCPFirst: true},
		"shallow queue": {maxQueueDelay: 20 * time.Millisecond, isTCPFirst: true},
		"policer":       {maxQueueDelay: 100 * time.Millisecond, isPoliced: true, isTCPFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := officeLink
			model.rate, model.maxQueueDelay, model.jitter, model.isPoliced = 6.25e6, test.maxQueueDelay, test.jitter, test.isPoliced
			s := newSimulation(t, 1, model)
			s.addHeartbeats()
			transfer := s.addTransfer(Bulk, 1e12)
			if test.isTCPFirst {
				transfer.totalBytes = 0
				s.addReno()
			}
			s.runFor(5 * time.Second)
			transfer.totalBytes = 1e12
			if !test.isTCPFirst {
				s.addReno()
			}
			// After its slow start, Reno needs this long to grow to its share.
			s.runFor(10 * time.Second)
			const seconds = 20
			tcpBefore := s.reno.receivedBytes
			bulkRate := s.measureRate(transfer, seconds*time.Second)
			tcpRate := float64(s.reno.receivedBytes-tcpBefore) / seconds
			t.Logf("bulk %.1f MB/s, TCP %.1f MB/s", bulkRate/1e6, tcpRate/1e6)
			// Each gets at least half of an equal share.
			require.Greater(t, min(bulkRate, tcpRate), model.rate/4)
		})
	}
}

func TestJitterDoesNotSlowATransfer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		model := officeLink
		model.rate, model.jitter = 25e6, 20*time.Millisecond
		s := newSimulation(t, seed, model)
		s.addHeartbeats()
		s.runFor(10 * time.Second)
		require.Less(t, s.runUntilRead(s.addTransfer(Bulk, 24<<20)), 2*time.Second, "seed %d", seed)
	}
}

func TestMessagesRecoverSoonAfterADropInCapacity(t *testing.T) {
	t.Parallel()
	for _, divisor := range []float64{2, 10} {
		model := officeLink
		model.rate = divisor * 12.5e6
		s := newSimulation(t, 1, model)
		messages, transfer := s.addMessages(), s.addTransfer(Bulk, 1e12)
		s.runFor(3 * time.Second)
		s.links[0].rate /= divisor
		s.runFor(3 * time.Second)
		s.takeP99(messages)
		rate := s.measureRate(transfer, 5*time.Second)
		delay := s.takeP99(messages)
		t.Logf("divisor %g: p99 %v, %.1f MB/s", divisor, delay, rate/1e6)
		require.Less(t, delay, 10*time.Millisecond, "divisor %g", divisor)
		require.Greater(t, rate, 0.5*s.links[0].rate, "divisor %g", divisor)
	}
}

func TestHeartbeatsAreRepeatedOnlyAfterALoss(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, officeLink)
	heartbeats := s.addHeartbeats()
	s.runFor(10 * time.Second)
	const bytesPerKilobit = 125
	require.Less(t, (s.links[0].sentBytes+s.links[1].sentBytes)/10/bytesPerKilobit, 30)

	s.links[0].lossRate = 0.03
	s.runFor(5 * time.Second)
	s.takeP99(heartbeats)
	s.runFor(time.Minute)
	require.Less(t, s.takeP99(heartbeats), 5*time.Millisecond)
}

func TestChooserKeepsTheCheaperCarrierAndComparesAgain(t *testing.T) {
	t.Parallel()
	chooser, now := &carrierChooser{chooserSettings: chooserSettingsByClass[Urgent]}, time.Hour
	// measureTCPShare returns the fraction of ten minutes on TCP.
	measureTCPShare := func(udpLostCount int64, udpCost, tcpCost float64) float64 {
		const stepCount = 60_000
		tcpCount := 0
		for range stepCount {
			now += 10 * time.Millisecond
			report := feedback{sentCount: 10, lostCount: udpLostCount, costSeconds: udpCost, costBytes: 1}
			if chooser.prefersTCP.Load() {
				tcpCount++
				report = feedback{costSeconds: tcpCost, costBytes: 1}
			}
			chooser.addFeedback(now, report)
		}
		return float64(tcpCount) / stepCount
	}
	require.Zero(t, measureTCPShare(0, 2, 1), "UDP without loss")
	require.Greater(t, measureTCPShare(3, 2, 1), 0.99, "lossy UDP")
	measureTCPShare(0, 1, 1)
	require.Zero(t, measureTCPShare(0, 1, 1), "UDP has recovered")
	require.Less(t, measureTCPShare(3, 1, 2), 0.02, "TCP is worse")
}
