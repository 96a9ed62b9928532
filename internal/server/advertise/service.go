// Package advertise tells a clone which refs and commits a replica has, and which of them are stale.
package advertise

import (
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/storage/state"
)

// Service serves the refs of all repositories of one replica.
type Service struct {
	Database    *state.Database
	Evaluator   *evaluation.Evaluator
	Objects     *objectsync.Service
	Provisional *provisional.Service
	GetStatus   func() consensus.Status
}
