// Package retract voids unlanded edits.
package retract

import (
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/query"
	"causal.example/causal/internal/server/withdrawal"
)

// Service serves the retracts in all repositories of one replica.
type Service struct {
	Evaluator   *evaluation.Evaluator
	Queries     *query.Service
	Withdrawals *withdrawal.Service
	Pauses      *branchpause.Pauses
}
