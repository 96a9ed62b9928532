// Package withdrawal releases the locks whose grant never reached its client. withdraw.go has the invariant.
package withdrawal

import (
	"log/slog"
	"path/filepath"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// Service withdraws the grants that one replica has abandoned. It is safe for concurrent use.
type Service struct {
	Database   *state.Database
	Evaluator  *evaluation.Evaluator
	Background *background.Runner
	GetStatus  func() consensus.Status
	Logger     *slog.Logger

	abandoned *abandonedGrants
}

// Start reads the abandoned grants in directory, and runs the withdrawals in s.Background. It must precede any other call.
func (s *Service) Start(directory string) {
	var err error
	if s.abandoned, err = openAbandonedGrants(filepath.Join(directory, abandonedGrantsName)); err != nil {
		s.Logger.Error("cannot read the abandoned grants; their locks stay held", "error", err)
	}
	s.Background.Spawn(s.runReplicaFencing)
	s.Background.Spawn(s.runWithdrawals)
}

// RecordStaleListing notes that the caller of current is shown its view, without the locks for which isWithdrawable is true.
func (s *Service) RecordStaleListing(current *evaluation.Session) {
	s.abandoned.recordStaleListing(GetLockOwner(current.Request), current.View.GetSequence())
}
