// Package provisional journals the pushes that a replica accepts without a majority, and replays them.
package provisional

import (
	"log/slog"
	"sync"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// Service has the provisional pushes of one replica. It is safe for concurrent use.
type Service struct {
	Database   *state.Database
	Evaluator  *evaluation.Evaluator
	Objects    *objectsync.Service
	Pushes     *push.Service
	Pauses     *branchpause.Pauses
	Background *background.Runner
	GetStatus  func() consensus.Status
	Logger     *slog.Logger
	Journal    *pushjournal.Journal

	// journalMutex orders provisional pushes and the removal of replayed ones.
	journalMutex sync.Mutex
	replay       replayProgress
	// pushers caches getPusher by commit during one replayJournal, since each entry needs the same commits.
	pushers          sync.Map
	provisionalPlans sync.Map // repository name -> *provisionalPlans
}

// Start protects the journal's objects from garbage collection, and replays its entries in s.Background.
func (s *Service) Start() {
	for _, damage := range s.Journal.ListDamage() {
		s.Logger.Error("a provisional push is damaged; its author must push it again", "error", damage)
	}
	s.Objects.Git.SetExtraRoots(s.listProvisionalRoots)
	s.Background.Spawn(s.runReplayLoop)
}
