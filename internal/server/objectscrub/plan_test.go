package objectscrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubsStartAtMostOnePeriodApart(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		cost, expectedRate    int64
		period, expectedPause time.Duration
	}{
		{0, minScrubRate, 30 * day, 7 * day},
		{1e12, minScrubRate, 30 * day, 7 * day},
		{0, minScrubRate, day, day},
		{60e12, 23_148_149, 30 * day, time.Second},
		{300e12, 115_740_741, 30 * day, time.Second},
	} {
		rate, pause := planScrub(test.cost, test.period)
		require.Equal(t, test.expectedRate, rate, "rate for %d bytes", test.cost)
		require.Equal(t, test.expectedPause, pause, "pause for %d bytes", test.cost)
	}
}
