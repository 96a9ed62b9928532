// Package expiry deletes old request outcomes, abandoned stages, lapsed wait queues and old entries of the push logs.
package expiry

import (
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/storage/state"
)

// Service proposes the deletions while its replica leads.
type Service struct {
	Database   *state.Database
	Background *background.Runner
	GetStatus  func() consensus.Status
}

// Start runs the expiry in s.Background.
func (s *Service) Start() {
	s.Background.Spawn(s.runOutcomeExpiry)
	s.Background.Spawn(func() { s.runExpiry(stageExpiryInterval, "drop abandoned stages", s.Database.DropStages) })
	s.Background.Spawn(func() { s.runExpiry(queueExpiryInterval, "drop lapsed wait queues", s.Database.DropQueues) })
	s.Background.Spawn(func() { s.runExpiry(pushLogExpiryInterval, "expire the push logs", s.expirePushLogs) })
}
