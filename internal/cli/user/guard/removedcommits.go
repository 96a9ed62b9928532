package guard

import (
	"context"
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

// RefuseRemovedCommits refuses to submit commit if that would bring back commits which a forced push removed from branch.
func RefuseRemovedCommits(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch, commit oid.ID, options commandline.SubmitOptions,
) error {
	if branch.Name == api.DefaultBranch || branch.Tip == "" || repo.TrackingTip.IsZero() {
		return nil
	}
	tip, err := branches.FetchTip(ctx, repo, server, branch.Name, branch.Tip)
	if err != nil {
		return err
	}
	removed, err := history.ListRemovedCommits(ctx, repo, commit, tip, api.DefaultBranch, branch.Scope)
	if err != nil {
		return err
	}
	if removed, err = positions.SelectFormerCommits(ctx, server, branch.Name, removed); err != nil || len(removed) == 0 {
		return err
	}
	// A rebase excludes the ancestors of one commit, and HEAD may have merged tip already.
	excluded, err := history.JoinCommits(ctx, repo, append([]oid.ID{tip}, removed...))
	if err != nil {
		return err
	}
	publishCommand := advice.Run("git reflog expire --expire=all", repo.GetTrackingRef(branch.Name)).Then(options.BuildCommand())
	var dropAdvice any = advice.NewRemedy("Drop them, and submit only your later commits",
		advice.Run("git rebase --autostash --onto", tip.Abbreviate(), excluded.Abbreviate()), options.BuildCommand())
	hasMergedEdits, err := history.HasMergeWithOwnChanges(ctx, repo, excluded, commit)
	if err != nil {
		return err
	}
	if hasMergedEdits {
		// No command is advised: among removed are commits that the forced push has kept as copies.
		dropAdvice = "A rebase would drop what you changed in a merge. Undo those that must go with git revert, and publish the result."
	}
	return advice.Refuse(refusal.CodeLocalEdits,
		fmt.Sprintf("A forced push has removed commits from %s that your branch still has, up to %.12s. Nothing was pushed.",
			explain.FormatName(branch.Name), removed[len(removed)-1]),
		dropAdvice, advice.NewRemedy("Or publish them again", publishCommand))
}
