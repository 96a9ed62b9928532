package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrecedenceGivesHalfOfTheRateBesideManyTransfers(t *testing.T) {
	t.Parallel()
	const linkRate = 2.5e6
	for otherCount, expectedShare := range map[int]float64{0: 0.9, 40: precedenceShare} {
		model := officeLink
		model.rate = linkRate
		s := newSimulation(t, 1, model)
		for range otherCount {
			s.addTransfer(Bulk, 1e12)
		}
		preferred := s.addTransfer(Bulk, 1e12)
		preferred.ends[0].precedence = &precedence{}
		s.runFor(5 * time.Second)
		require.InDelta(t, expectedShare, s.measureRate(preferred, 3*time.Second)/linkRate, 0.15, "beside %d transfers", otherCount)
	}
}

func TestPrecedenceRepeatsBytesOnlyOnAFastLossyPath(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rate, lossRate float64
		isRepeated     bool
	}{
		"fast and lossy": {rate: 125e6, lossRate: 0.001, isRepeated: true},
		"without loss":   {rate: 125e6},
		"slow":           {rate: 25e6, lossRate: 0.001},
	} {
		model := officeLink
		model.rate, model.lossRate = test.rate, test.lossRate
		s := newSimulation(t, 1, model)
		s.runUntilRead(s.addTransfer(Bulk, int(2*test.rate)))
		s.runFor(time.Second)
		pieces := s.addFlow(Bulk, &flow{interval: 2 * time.Millisecond, messageBytes: 32 * kibibyte})
		pieces.ends[0].precedence = &precedence{}
		s.runFor(time.Second)
		require.Equal(t, test.isRepeated, s.paths[0].GetStatistics().RepeatedBytes > 0, name)
		if test.isRepeated {
			require.Less(t, s.takeP99(pieces), 10*time.Millisecond)
		}
	}
}

func TestUrgentConnectionWithPrecedenceKeepsItsRepeatsBesideALargeMessage(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.lossRate = 0.005
	s := newSimulation(t, 1, model)
	// Flows send in the order in which they were added, so this one takes the rate of repeats first in each step.
	s.addFlow(Urgent, &flow{interval: 10 * time.Millisecond, messageBytes: 120 * kibibyte})
	messages := s.addMessages()
	messages.ends[0].precedence = &precedence{}
	s.runFor(5 * time.Second)
	require.Less(t, s.takeP99(messages), 15*time.Millisecond)
}
