package receive

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/state"
)

// importRefs is an admin's push that the chain rule adopts instead of checking.
// It is never provisional.
func (s *Service) importRefs(ctx context.Context, request evaluation.Request, input push.Input, options push.Options) ([]string, error) {
	if err := s.Evaluator.Authorize(ctx, request, state.RoleAdmin); err != nil {
		return nil, err
	}
	input.IsImport = true
	incoming, _, err := s.Pushes.ReceivePack(ctx, request.Repository, input)
	if err != nil {
		return nil, err
	}
	defer incoming.Discard()
	if err := s.Objects.Git.StoreLostObjects(request.Repository, incoming); err != nil {
		return nil, err
	}
	attempt := &push.Attempt{Commands: input.Commands, Options: options, Incoming: incoming}
	if !options.IsDryRun {
		attempt.Prepared = s.Pushes.PreparePush(ctx, request, attempt, nil)
	}
	err = s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
		if !current.IsCurrent() {
			return evaluation.ErrNeedsCurrentView // An import is too slow to evaluate twice.
		}
		current.AppendAudit(api.AuditEntry{Action: evaluation.ActionImport, Detail: fmt.Sprintf("%d refs", len(input.Commands))})
		return attempt.Evaluate(current)
	})
	if err != nil && api.GetCode(err) != api.CodeDryRun {
		return nil, err
	}
	return append(attempt.Messages, describeMissingLFS(attempt.Prepared)...), err
}

// describeMissingLFS lists the pointers that an import has accepted without their objects. prepared may be nil.
func describeMissingLFS(prepared *push.PreparedObjects) (findings []string) {
	const maxFindingCount = 10_000
	if prepared == nil || len(prepared.MissingLFSObjects) == 0 {
		return nil
	}
	missing := prepared.MissingLFSObjects
	for _, absent := range missing[:min(len(missing), maxFindingCount)] {
		path := explain.FormatName(prepared.Pointers.UnrecordedPaths[absent])
		findings = append(findings, fmt.Sprintf("missing: %s points to LFS object %s", path, absent.ID))
	}
	slices.Sort(findings)
	return append(findings, fmt.Sprintf("LFS objects accepted as missing: %d.", len(missing)))
}
