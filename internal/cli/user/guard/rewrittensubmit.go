package guard

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

func isTrunk(ctx context.Context, server *connection.Connection, branch string) (bool, error) {
	list, _, err := server.ListScopes(ctx)
	return slices.ContainsFunc(list.Scopes, func(scope api.Scope) bool { return scope.Trunk == branch }), err
}

// RefuseRewrittenSubmit is RefuseRewrittenBranch for the commits of a submit by stock Git, which moves no remote-tracking ref.
func RefuseRewrittenSubmit(ctx context.Context, repo *gitrepo.Repository, branch api.Branch, commit, tip oid.ID, options commandline.SubmitOptions) error {
	dropped, err := history.FindDroppedCommits(ctx, repo, tip)
	if err != nil || dropped.Tip.IsZero() {
		return err
	}
	return refuseDroppedCommit(ctx, repo, branch, dropped.Tip, commit, options)
}

// refuseDroppedCommit asks what to do about landed, a commit that branch keeps and that the submitted commit does not descend from.
func refuseDroppedCommit(
	ctx context.Context, repo *gitrepo.Repository, branch api.Branch, landed, commit oid.ID, options commandline.SubmitOptions, reasons ...string,
) error {
	lines := append(advice.Message{describeDroppedCommits(branch, history.DroppedCommits{Tip: landed}) + " Nothing was pushed."}, reasons)
	lines = append(lines, newMergeRemedy(options.BuildCommand()))
	// A squash of HEAD onto landed would publish a withheld carry, or repeat the pushed commits that landed lacks.
	boundary, err := gittransfer.ListPushedBoundary(ctx, repo, commit)
	canSquash := commit == repo.Head && len(boundary) == 1
	if canSquash {
		canSquash, err = repo.Ancestry.IsAncestor(boundary[0], landed)
	}
	if err != nil {
		return err
	}
	if canSquash {
		followUpCommand, err := buildFollowUpCommand(ctx, repo, landed)
		if err != nil {
			return err
		}
		lines = append(lines, advice.NewRemedy("Or add a commit that gives every file your version, and undoes what you dropped", followUpCommand, options.BuildCommand()))
	}
	return advice.Refuse(refusal.CodeLocalEdits, lines)
}
