package evaluation

import (
	"context"

	"causal.example/causal/internal/storage/state"
)

// Authorize checks the caller's role before work that precedes an evaluation.
func (s *Evaluator) Authorize(ctx context.Context, request Request, required state.Role) error {
	return s.Database.CheckAccess(ctx, func(view *state.View) error {
		_, err := CheckRole(view, request, required)
		return err
	})
}

// CheckRole returns the caller's role in reader, or a refusal if it is below required.
func CheckRole(reader state.Reader, request Request, required state.Role) (state.Role, error) {
	return request.Caller.Authorize(reader, request.Repository, required)
}
