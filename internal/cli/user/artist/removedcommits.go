package artist

import (
	"context"
	"fmt"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

// refuseRemovedCommits refuses to submit commit if that would bring back commits which a forced push removed from branch.
func (s *Session) refuseRemovedCommits(ctx context.Context, branch api.Branch, commit oid.ID, options SubmitOptions) error {
	if branch.Name == api.DefaultBranch || branch.Tip == "" || s.repo.TrackingTip.IsZero() {
		return nil
	}
	tip, err := s.fetchTip(ctx, branch.Name, branch.Tip)
	if err != nil {
		return err
	}
	removed, err := history.ListRemovedCommits(ctx, s.repo, commit, tip, api.DefaultBranch, branch.Scope)
	if err != nil {
		return err
	}
	if removed, err = s.selectFormerCommits(ctx, branch.Name, removed); err != nil || len(removed) == 0 {
		return err
	}
	// A rebase excludes the ancestors of one commit, and HEAD may have merged tip already.
	excluded, err := history.JoinCommits(ctx, s.repo, append([]oid.ID{tip}, removed...))
	if err != nil {
		return err
	}
	publishCommand := "git reflog expire --expire=all " + shellescape.Quote(s.repo.GetTrackingRef(branch.Name)) +
		" && " + options.formatCommand()
	dropAdvice := fmt.Sprintf("Drop them, and submit only your later commits:  git rebase --autostash --onto %.12s %.12s && %s",
		tip, excluded, options.formatCommand())
	hasMergedEdits, err := history.HasMergeWithOwnChanges(ctx, s.repo, excluded, commit)
	if err != nil {
		return err
	}
	if hasMergedEdits {
		// No command is advised: among removed are commits that the forced push has kept as copies.
		dropAdvice = "A rebase would drop what you changed in a merge. Undo those that must go with git revert, and publish the result."
	}
	return refuse(CodeLocalEdits,
		fmt.Sprintf("A forced push has removed commits from %s that your branch still has, up to %.12s. Nothing was pushed.",
			explain.FormatName(branch.Name), removed[len(removed)-1]),
		dropAdvice, "Or publish them again:  "+publishCommand)
}

// selectFormerCommits returns those of commits that a majority has had on branch.
// Nobody chose to remove the commits of a provisional push, or those that a restore has lost.
func (s *Session) selectFormerCommits(ctx context.Context, branch string, commits []oid.ID) (former []oid.ID, _ error) {
	isAccepted, err := s.findAcceptedCommits(ctx, commits)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(commits, walkBatchSize) {
		revisions := make([]api.BranchRevision, len(batch))
		for index, commit := range batch {
			revisions[index] = api.BranchRevision{Ref: api.BranchRefPrefix + branch, Revision: commit.String()}
		}
		missing, _, err := s.server.ListMissingRevisions(ctx, revisions)
		if err != nil {
			return nil, err
		}
		for index, commit := range batch {
			if isAccepted[commit] && !slices.Contains(missing, revisions[index]) {
				former = append(former, commit)
			}
		}
	}
	return former, nil
}
