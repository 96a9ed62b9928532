package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortTransfersStayBelowTheMeasuredCapacity(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.lossRate = 0.001
	s := newSimulation(t, 1, model)
	messages := s.addMessages()
	const transferCount = 20
	transfer := s.addTransfer(Bulk, 0)
	var totalDuration time.Duration
	for index := range 3 + transferCount {
		if index == 3 { // The first transfers find the capacity.
			s.takeP99(messages)
			totalDuration = 0
		}
		transfer.totalBytes += 24 << 20
		totalDuration += s.runUntilRead(transfer)
		s.runFor(time.Second)
	}
	delay, meanDuration := s.takeP99(messages), totalDuration/transferCount
	t.Logf("p99 %v, mean transfer %v", delay, meanDuration)
	require.LessOrEqual(t, delay, 3*time.Millisecond)
	require.Less(t, meanDuration, 420*time.Millisecond)
}

func TestShortTransfersBesideSmallObjectsAndPausesBuildNoLongQueue(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.lossRate = 0.001
	s := newSimulation(t, 1, model)
	messages := s.addMessages()
	s.addFlow(Bulk, &flow{interval: 20 * time.Millisecond, messageBytes: 4000})
	transfer := s.addTransfer(Bulk, 0)
	const transferCount = 12
	delayedCount := 0
	for index := range transferCount {
		transfer.totalBytes += 24 << 20
		s.runFor(200*time.Millisecond + time.Duration(index)*10*time.Millisecond)
		// The acks of the next 30 ms arrive together, as after a pause of the sending process.
		s.links[1].lastArrival = s.now + model.delay + 30*time.Millisecond
		s.runUntilRead(transfer)
		s.runFor(500 * time.Millisecond)
		delay := s.takeP99(messages)
		require.Less(t, delay, 20*time.Millisecond, "transfer %d", index)
		if delay > 6*time.Millisecond {
			delayedCount++
		}
	}
	require.LessOrEqual(t, delayedCount, 2)
	require.Greater(t, s.paths[0].limiters[bulkLimiter].rate, 0.8*model.rate)
}
