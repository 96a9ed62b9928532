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
