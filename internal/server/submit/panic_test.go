package submit

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// panickingLog stands for a fault anywhere in the commit of a batch.
type panickingLog struct{ state.Log }

func (panickingLog) GetStatus() consensus.Status { panic("injected fault") }

func TestPanicInTheSequencerEndsItsBatchAndLeavesTheBranchUsable(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	service := &Service{
		Database: state.NewDatabase(nil, panickingLog{}), Logger: logger, Pauses: &branchpause.Pauses{},
		Background: background.NewRunner(context.Background(), logger),
	}
	for range 2 {
		require.ErrorIs(t, service.sequenceSubmit(t.Context(), &submit{refName: refname.DefaultBranch}, turnShared), errNotInBatch)
	}
}
