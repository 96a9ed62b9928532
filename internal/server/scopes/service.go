// Package scopes chooses the scope of an unpushed branch, and lists and changes a repository's scopes.
package scopes

import (
	"causal.example/causal/internal/server/evaluation"
)

// Service serves the scopes of all repositories of one replica.
type Service struct {
	Evaluator *evaluation.Evaluator
}
