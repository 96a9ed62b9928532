package guard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/oid"
)

// newMergeRemedy advises a merge of the dropped commits, and then retryCommand.
func newMergeRemedy(retryCommand advice.Script) api.Remedy {
	return advice.NewRemedy("Keep both the pushed commits and yours", advice.Run("git causal merge"), retryCommand)
}

// RefuseRewrittenBranch refuses a request that would bring back pushed commits which the user has rewritten or dropped.
func (g *Guard) RefuseRewrittenBranch(
	ctx context.Context, branch api.Branch, isCutOff bool, request gittransfer.PushRequest, options commandline.SubmitOptions,
) error {
	dropped, tip, err := findDroppedCommits(ctx, g.repo, g.server, branch)
	if err == nil && (dropped.Tip.IsZero() || dropped.IsReset) {
		var landed, landedTip oid.ID
		if landed, landedTip, err = g.findDroppedSubmit(ctx, branch, isCutOff, request.Commit); !landed.IsZero() {
			dropped, tip = history.DroppedCommits{Tip: cmp.Or(dropped.Tip, landed)}, landedTip
		}
	}
	if err != nil || dropped.Tip.IsZero() {
		return err
	}
	isTrunk, err := isTrunk(ctx, g.server, branch.Name)
	if err != nil {
		return err
	}
	name := explain.FormatName(branch.Name)
	summary := describeDroppedCommits(branch, dropped) + " Nothing was pushed."
	if dropped.IsReset && isTrunk {
		notice.NotifyInfo(g.reporter, fmt.Sprintf("%s is a trunk, so it keeps the pushed commits that your reset dropped, up to %.12s.", name, dropped.Tip))
		return nil
	}
	switch paths, err := listAmendedEdits(ctx, g.repo, g.server, branch.Scope, dropped.Tip, request.Commit); {
	case err != nil:
		return err
	case len(paths) > 0:
		followUpCommand, err := buildFollowUpCommand(ctx, g.repo, dropped.Tip)
		if err != nil {
			return err
		}
		return advice.Refuse(refusal.CodeLocalEdits, summary, "No push can replace the pushed edit of "+refusal.SummarizePaths(paths)+" unless it is retracted.",
			advice.NewRemedy("Keep the pushed commits, and add your result as a new one",
				followUpCommand, advice.Run("git causal lock", paths...), options.BuildCommand()))
	case isTrunk:
		return refuseDroppedCommit(ctx, g.repo, branch, dropped.Tip, request.Commit, options, name+" is a trunk, so its commits cannot be replaced, only reverted.")
	case tip != dropped.Tip:
		return refuseDroppedCommit(ctx, g.repo, branch, dropped.Tip, request.Commit, options, "The pushed branch also has newer commits that your branch never had.")
	}
	return refuseDroppedCommit(ctx, g.repo, branch, dropped.Tip, request.Commit, options)
}

// buildFollowUpCommand stores the tree of HEAD as a child of parent, and returns the command that moves the branch
// there. "git commit" would add the user's staged changes, and cmd.exe cannot substitute the output of "git commit-tree".
func buildFollowUpCommand(ctx context.Context, repo *gitrepo.Repository, parent oid.ID) (advice.Script, error) {
	head, err := repo.Objects.ReadCommit(repo.Head)
	if err != nil {
		return nil, err
	}
	followUp, err := repo.GetCommitWriter().Create(ctx, head.Tree, "Apply the rewritten commits\n", parent)
	return advice.Run("git reset --soft", followUp.Abbreviate()), err
}

// RefuseSyncOfRewrittenBranch refuses a sync that would merge rewritten commits with their pushed originals.
// After a reset there are no copies, so the sync is an ordinary pull.
func RefuseSyncOfRewrittenBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch, options commandline.LockOptions) error {
	if repo.Head == repo.BaseRevision {
		return nil
	}
	dropped, _, err := findDroppedCommits(ctx, repo, server, branch)
	if err != nil || dropped.Tip.IsZero() || dropped.IsReset {
		return err
	}
	summary, mergeRemedy := describeDroppedCommits(branch, dropped)+" Nothing was changed.", newMergeRemedy(options.BuildCommand())
	amendedPaths, err := listAmendedEdits(ctx, repo, server, branch.Scope, dropped.Tip, repo.Head)
	if err != nil {
		return err
	}
	if len(amendedPaths) == 0 {
		return advice.Refuse(refusal.CodeLocalEdits, summary, mergeRemedy)
	}
	return advice.Refuse(refusal.CodeLocalEdits, summary, mergeRemedy, advice.NewRemedy("Or list the other choices", advice.Run("git causal submit")))
}

// findDroppedCommits also returns the server's tip of branch, if there are any.
func findDroppedCommits(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch) (history.DroppedCommits, oid.ID, error) {
	dropped, err := history.FindDroppedCommits(ctx, repo, repo.TrackingTip)
	if err != nil || dropped.Tip.IsZero() {
		return dropped, oid.Zero, err
	}
	// The server's branch may have been replaced or deleted since the last fetch.
	tip, err := branches.FetchBranch(ctx, repo, server, branch)
	if err == nil && tip != repo.TrackingTip {
		dropped, err = history.FindDroppedCommits(ctx, repo, tip)
	}
	return dropped, tip, err
}

func describeDroppedCommits(branch api.Branch, dropped history.DroppedCommits) string {
	return fmt.Sprintf("You have rewritten or dropped pushed commits of %s, up to %.12s.", explain.FormatName(branch.Name), dropped.Tip)
}

// listAmendedEdits returns the unmergeable files of which commit replaces an edit in droppedTip. It returns none
// if a squash of HEAD onto droppedTip would publish a withheld carry, or copy the commits of another branch.
func listAmendedEdits(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string, droppedTip, commit oid.ID) ([]string, error) {
	boundary, err := gittransfer.ListPushedBoundary(ctx, repo, commit)
	if err != nil || commit != repo.Head || !slices.Equal(boundary, []oid.ID{repo.BaseRevision}) {
		return nil, err
	}
	preview, err := positions.PreviewPush(ctx, repo, server, scope, repo.BaseRevision, commit)
	var paths []string
	for _, refusal := range preview.Refusals {
		revision, parseError := oid.Parse(refusal.MissingRevision)
		if refusal.Code != api.CodeBehind || parseError != nil {
			continue
		}
		if isDropped, err := repo.Ancestry.IsAncestor(revision, droppedTip); err != nil || !isDropped {
			return nil, err
		}
		paths = append(paths, api.DecodePath(refusal.Path))
	}
	return paths, err
}
