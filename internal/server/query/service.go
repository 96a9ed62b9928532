// Package query answers the read-only requests about chains, positions, plans and the audit log.
package query

import (
	"sync"

	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/withdrawal"
)

// Service serves the queries of one replica. It is safe for concurrent use.
type Service struct {
	Evaluator   *evaluation.Evaluator
	Withdrawals *withdrawal.Service

	unlanded sync.Map // repository name -> *unlandedIndex
}
