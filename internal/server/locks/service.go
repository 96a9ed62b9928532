// Package locks grants, releases and lists locks, and orders the users who wait for one.
package locks

import (
	"context"
	"log/slog"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/quota"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// Service serves the locks of all repositories of one replica. It is safe for concurrent use.
type Service struct {
	Database     *state.Database
	Evaluator    *evaluation.Evaluator
	Objects      *objectsync.Service
	Withdrawals  *withdrawal.Service
	Reservations *quota.Reservations
	Background   *background.Runner
	Network      *peer.Network
	Budget       *budget.Budget
	GetStatus    func() consensus.Status
	Logger       *slog.Logger
	// Timeout is DefaultTimeout, except in tests.
	Timeout time.Duration

	watchers    fileWatchers
	refusals    refusalCounter
	predictions predictionSlots
}

// Start serves the peers' calls, and wakes the waiters until s.Background stops.
func (s *Service) Start() {
	context.AfterFunc(s.Background.GetContext(), s.Database.Subscribe(s.watchers.notify))
	peer.HandleCall(s.Network, contentionPath, s.handleContentionCall)
}
