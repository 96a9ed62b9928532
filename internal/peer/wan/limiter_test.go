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
