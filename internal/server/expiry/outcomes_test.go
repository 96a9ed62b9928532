package expiry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutcomePeriodEndsOnlyAfterThisProcessHasSeenItForTheRetention(t *testing.T) {
	var timer periodTimer
	require.False(t, timer.isExpired(0, 2*time.Hour), "a period that is seen for the first time")
	require.False(t, timer.isExpired(0, 2*time.Hour+OutcomeRetention-time.Second))
	require.True(t, timer.isExpired(0, 2*time.Hour+OutcomeRetention))
	require.False(t, timer.isExpired(1, 3*time.Hour), "the period that another leader started")
	require.True(t, timer.isExpired(1, 3*time.Hour+OutcomeRetention))
}
