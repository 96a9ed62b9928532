package repo

import (
	"context"

	"causal.example/causal/api"
)

// ListOldestAudit returns the oldest limit entries of the audit log, newest first.
func (s *Service) ListOldestAudit(ctx context.Context, request Request, limit int) (api.AuditLog, bool, error) {
	return query(ctx, s, request, func(current *session) (api.AuditLog, error) {
		return api.AuditLog{Entries: current.view.ListOldestAudit(request.Repository, limit)}, nil
	})
}
