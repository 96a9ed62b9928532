package repo

import (
	"context"

	"causal.example/causal/internal/state"
)

// Authorize checks that the repository exists and that the caller has the
// required role, for routes that call no other method. A denial is confirmed
// on the current state when there is a majority.
func (s *Service) Authorize(ctx context.Context, request Request, required state.Role) error {
	check := func(view *state.View) error {
		_, err := checkRole(view, request, required)
		return err
	}
	if s.database.Read(check) == nil {
		return nil
	}
	_, err := s.database.ReadAvailable(ctx, check)
	return err
}

func checkRole(reader state.Reader, request Request, required state.Role) (state.Role, error) {
	return request.Caller.Authorize(reader, request.Repository, required)
}
