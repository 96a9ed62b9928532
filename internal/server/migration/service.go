// Package migration adds to the chains of an earlier release what the current state format records.
package migration

import (
	"log/slog"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// Service migrates each repository while its replica leads.
type Service struct {
	Database   *state.Database
	Evaluator  *evaluation.Evaluator
	Background *background.Runner
	GetStatus  func() consensus.Status
	Logger     *slog.Logger
}

// Start runs the migration in s.Background.
func (s *Service) Start() { s.Background.Spawn(s.runLinkMigration) }
