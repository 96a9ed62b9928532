package repo

import (
	"context"

	"causal.example/causal/internal/storage/state"
)

// authorize checks the caller's role before work that precedes an evaluation.
func (s *Service) authorize(ctx context.Context, request Request, required state.Role) error {
	return s.database.CheckAccess(ctx, func(view *state.View) error {
		_, err := checkRole(view, request, required)
		return err
	})
}

func checkRole(reader state.Reader, request Request, required state.Role) (state.Role, error) {
	return request.Caller.Authorize(reader, request.Repository, required)
}
