package receive

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/query"
)

// orphanedGroup is the edits that one update of a push left on no branch.
type orphanedGroup struct {
	retraction.OrphanedEdits
	update chain.BranchPlan
}

// describeOrphanedEdits names the edits that the deletions and forced updates in a committed plan leave
// blocking others. The push has succeeded, so a failure here only costs the notice.
func (s *Service) describeOrphanedEdits(ctx context.Context, request evaluation.Request, plan *chain.Plan) (notices []string) {
	groups, isComplete, err := s.listOrphanedGroups(ctx, request, plan)
	for index := 0; err == nil && index < min(len(groups), provisional.MaxNotices); index++ {
		group, isWholeBranch := groups[index], false
		if !explain.CanNameAll(group.Paths) {
			isWholeBranch, err = s.isWholeBranch(ctx, request, group.OrphanedEdits)
		}
		notices = append(notices, explain.DescribeOrphanedEdits(group.update, group.OrphanedEdits, isWholeBranch))
	}
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot list the edits that a push orphaned", "repository", request.Repository, "error", err)
	}
	if !isComplete || len(groups) > len(notices) {
		notices = append(notices, "More edits may be left. The web page of unlanded heads lists them.")
	}
	return notices
}

// listOrphanedGroups stops once it has more than provisional.MaxNotices groups.
func (s *Service) listOrphanedGroups(
	ctx context.Context, request evaluation.Request, plan *chain.Plan,
) (groups []orphanedGroup, isComplete bool, err error) {
	isRewrite := func(branch chain.BranchPlan) bool { return branch.IsForced || branch.NewTip.IsZero() }
	if !slices.ContainsFunc(plan.Branches, isRewrite) {
		return nil, true, nil
	}
	err = s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) error {
		groups, isComplete = nil, true
		rules, _, err := current.OpenRules(nil)
		for _, update := range plan.Branches {
			if err != nil || !isComplete || len(groups) > provisional.MaxNotices {
				break
			}
			if !isRewrite(update) {
				continue
			}
			var found []retraction.OrphanedEdits
			found, isComplete, err = retraction.ListOrphanedEdits(rules, update)
			for _, edits := range found {
				groups = append(groups, orphanedGroup{edits, update})
			}
		}
		return err
	})
	return groups, isComplete && err == nil, err
}

// isWholeBranch reports whether edits has every unlanded head that was ever pushed to a branch of that name, in any scope.
func (s *Service) isWholeBranch(ctx context.Context, request evaluation.Request, edits retraction.OrphanedEdits) (bool, error) {
	heads, _, err := s.Queries.ListUnlandedHeads(ctx, request)
	heads = slices.DeleteFunc(heads, func(head query.UnlandedHead) bool { return head.Head.Branch != edits.Branch })
	return err == nil && len(heads) == len(edits.Paths), err
}
