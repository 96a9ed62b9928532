package repo

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
)

// describeStrandedEdits names the edits that the deletions and forced updates in a committed plan leave
// blocking others. The push has succeeded, so a failure here only costs the notice.
func (s *Service) describeStrandedEdits(ctx context.Context, request Request, plan *chain.Plan) (notices []string) {
	isRewrite := func(branch chain.BranchPlan) bool { return branch.IsForced || branch.NewTip.IsZero() }
	if !slices.ContainsFunc(plan.Branches, isRewrite) {
		return nil
	}
	err := s.readWithNeeds(ctx, request, func(current *session) error {
		notices = nil
		rules, _, err := current.openRules(nil)
		if err != nil {
			return err
		}
		for _, branch := range plan.Branches {
			if !isRewrite(branch) {
				continue
			}
			groups, err := rules.ListStrandedEdits(branch)
			if err != nil {
				return err
			}
			for _, edits := range groups {
				if len(notices) == maxNotices {
					notices = append(notices, "More edits are left. The web page of unlanded heads lists them.")
					return nil
				}
				notices = append(notices, explain.DescribeStrandedEdits(branch, edits))
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot list the edits that a push stranded", "repository", request.Repository, "error", err)
	}
	return notices
}

// ListBlockingEdits returns the unlanded heads by author, by scope.
func (s *Service) ListBlockingEdits(ctx context.Context, request Request, author string) ([]api.BlockingEdits, error) {
	heads, _, err := s.ListUnlandedHeads(ctx, request)
	var groups []api.BlockingEdits
	for _, unlanded := range heads {
		if unlanded.Head.Author != author {
			continue
		}
		index := slices.IndexFunc(groups, func(group api.BlockingEdits) bool { return group.Scope == unlanded.Scope })
		if index < 0 {
			index = len(groups)
			groups = append(groups, api.BlockingEdits{Repository: request.Repository, Scope: unlanded.Scope})
		}
		group := &groups[index]
		group.Paths = append(group.Paths, unlanded.Head.Path)
		if !slices.Contains(group.Branches, unlanded.Head.Branch) {
			group.Branches = append(group.Branches, unlanded.Head.Branch)
		}
	}
	return groups, err
}
