// Package push checks a push and writes its effects. pushprepare.go describes its steps.
package push

import (
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/state"
)

// Service does the steps of a push that wait for a peer or the log.
type Service struct {
	Database  *state.Database
	Evaluator *evaluation.Evaluator
	Objects   *objectsync.Service
	GetStatus func() consensus.Status
}
