package repo

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/storage/state"
)

func TestOutcomePeriodEndsOnlyAfterThisProcessHasSeenItForTheRetention(t *testing.T) {
	var timer periodTimer
	require.False(t, timer.isExpired(0, 2*time.Hour), "a period that is seen for the first time")
	require.False(t, timer.isExpired(0, 2*time.Hour+OutcomeRetention-time.Second))
	require.True(t, timer.isExpired(0, 2*time.Hour+OutcomeRetention))
	require.False(t, timer.isExpired(1, 3*time.Hour), "the period that another leader started")
	require.True(t, timer.isExpired(1, 3*time.Hour+OutcomeRetention))
}

// panickingLog stands for a fault anywhere in the commit of a batch.
type panickingLog struct{ state.Log }

func (panickingLog) GetStatus() consensus.Status { panic("injected fault") }

func TestPanicInTheSequencerEndsItsBatchAndLeavesTheBranchUsable(t *testing.T) {
	service := &Service{
		database: state.NewDatabase(nil, panickingLog{}), ctx: context.Background(),
		replicaData: replicaData{logger: slog.New(slog.DiscardHandler)},
	}
	for range 2 {
		require.ErrorIs(t, service.sequenceSubmit(t.Context(), &submit{refName: defaultBranchRef}, turnShared), errNotInBatch)
	}
}
