package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/oid"
)

// fetchVisibleTip is fetchBranch. A stale reply names the committed tip, and only a fetch
// shows the provisional one, on which that replica merges a submit.
func (s *Session) fetchVisibleTip(ctx context.Context, branch api.Branch, isStale bool) (oid.ID, error) {
	if !isStale || branch.Tip == "" {
		return s.fetchBranch(ctx, branch)
	}
	if err := s.fetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return s.repo.ResolveCommit(ctx, s.repo.GetTrackingRef(branch.Name))
}

// mergeSubmit returns the commit that lands commit on tip, the fetched tip of branch: a merge with the parents tip
// and commit, or the one of them that contains the other. isStale is that of the reply with branch.
func (s *Session) mergeSubmit(ctx context.Context, branch api.Branch, isStale bool, commit, tip oid.ID) (_ oid.ID, err error) {
	// A fetched tip can be provisional even at a replica with a majority. This reply is stale until the replay ends.
	if !isStale && tip.String() != branch.Tip {
		var missing []api.BranchRevision
		if missing, isStale, err = s.server.ListMissingRevisions(ctx, []api.BranchRevision{{Revision: tip.String()}}); err != nil {
			return oid.Zero, err
		}
		if !isStale && len(missing) > 0 {
			if tip, err = oid.Parse(branch.Tip); err != nil {
				return oid.Zero, err
			}
		}
	}
	switch base, err := s.repo.FindMergeBase(ctx, commit, tip); {
	case err != nil:
		return oid.Zero, err
	case base == tip || (base == commit && isStale): // Only the server knows whose provisional push has added commit.
		return commit, nil
	case base == commit:
		return tip, nil
	}
	merge, err := rewrite.MergeCommits(ctx, s.repo, commit, tip)
	if err != nil {
		return oid.Zero, err
	}
	merge.IsSubmit = true
	resolution, err := s.newResolver(ctx, branch.Scope)(merge)
	if err == nil {
		err = s.checkRelocations(ctx, commit, tip)
	}
	if err != nil {
		return oid.Zero, err
	}
	return rewrite.CommitSubmitMerge(ctx, s.repo, merge, resolution)
}

func (s *Session) isTrunk(ctx context.Context, branch string) (bool, error) {
	list, _, err := s.server.ListScopes(ctx)
	return slices.ContainsFunc(list.Scopes, func(scope api.Scope) bool { return scope.Trunk == branch }), err
}

// refuseRewrittenSubmit is refuseRewrittenBranch for the commits of a submit by stock Git, which moves no remote-tracking ref.
func (s *Session) refuseRewrittenSubmit(ctx context.Context, branch api.Branch, commit, tip oid.ID, options SubmitOptions) error {
	dropped, err := history.FindDroppedCommits(ctx, s.repo, tip)
	if err != nil || dropped.Tip.IsZero() {
		return err
	}
	return s.refuseDroppedCommit(ctx, branch, dropped.Tip, commit, options)
}

// refuseDroppedCommit asks what to do about landed, a commit that branch keeps and that the submitted commit does not descend from.
func (s *Session) refuseDroppedCommit(ctx context.Context, branch api.Branch, landed, commit oid.ID, options SubmitOptions, reasons ...string) error {
	lines := append([]string{describeDroppedCommits(branch, history.DroppedCommits{Tip: landed}) + " Nothing was pushed."}, reasons...)
	lines = append(lines, mergeDroppedCure+options.formatCommand())
	// A squash of HEAD onto landed would publish a withheld carry, or repeat the pushed commits that landed lacks.
	boundary, err := gittransfer.ListPushedBoundary(ctx, s.repo, commit)
	canSquash := commit == s.repo.Head && len(boundary) == 1
	if canSquash {
		canSquash, err = s.repo.IsAncestor(ctx, boundary[0], landed)
	}
	if err != nil {
		return err
	}
	if canSquash {
		followUpCommand, err := s.formatFollowUpCommand(ctx, landed)
		if err != nil {
			return err
		}
		lines = append(lines, "Or add a commit that gives every file your version, and undoes what you dropped:  "+
			followUpCommand+" && "+options.formatCommand())
	}
	return refuse(CodeLocalEdits, lines...)
}
