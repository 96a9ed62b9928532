// Package submit lands a commit on a branch, wherever its tip is by then, through the leader's sequencer.
package submit

import (
	"log/slog"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/state"
)

// Service runs and forwards the submits of one replica. It is safe for concurrent use.
type Service struct {
	Database    *state.Database
	Evaluator   *evaluation.Evaluator
	Objects     *objectsync.Service
	Pushes      *push.Service
	Provisional *provisional.Service
	Pauses      *branchpause.Pauses
	Background  *background.Runner
	Network     *peer.Network
	Budget      *budget.Budget
	GetStatus   func() consensus.Status
	Logger      *slog.Logger
	// ForwardTimeout is DefaultForwardTimeout, except in tests.
	ForwardTimeout time.Duration

	sequencers sequencers
	// submitDiskFullAt is when a forwarded submit last failed for lack of space, or nil.
	submitDiskFullAt atomic.Pointer[time.Time]
}

// Start serves the submits that peers forward.
func (s *Service) Start() {
	s.Network.Handle("POST "+submitPath, s.newSubmitHandler())
	peer.HandleCall(s.Network, submitSpacePath, s.handleSubmitSpaceCall)
}
