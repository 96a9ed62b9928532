package query

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
)

// ListAudit returns up to limit entries below beforeSequence (0 for the newest),
// and more if that is needed to complete the entries of one command.
func (s *Service) ListAudit(ctx context.Context, request evaluation.Request, beforeSequence uint64, limit int) (log api.AuditLog, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.AuditLog, error) {
		entries := []api.AuditEntry{}
		for entry := range current.View.ScanAudit(request.Repository, beforeSequence) {
			if len(entries) >= max(limit, 1) && entry.Sequence != entries[len(entries)-1].Sequence {
				break
			}
			entries = append(entries, entry)
		}
		return api.AuditLog{Entries: entries}, nil
	})
}
