// Package receive routes a push of a client: to an import, a submit, a plain push or the provisional journal.
package receive

import (
	"log/slog"

	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/query"
	"causal.example/causal/internal/server/submit"
	"causal.example/causal/internal/storage/state"
)

// Service receives the pushes to all repositories of one replica.
type Service struct {
	Database    *state.Database
	Evaluator   *evaluation.Evaluator
	Objects     *objectsync.Service
	Pushes      *push.Service
	Submits     *submit.Service
	Provisional *provisional.Service
	Pauses      *branchpause.Pauses
	Queries     *query.Service
	Logger      *slog.Logger
}
