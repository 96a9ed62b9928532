package guard

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/oid"
)

// FindUnconfirmedCommit returns the newest commit in committedTip..s.repo.BaseRevision that the user has made, or that another
// branch has too, unless this clone has pushed it to branch. Any other one is only its pusher's, who learns if it diverges.
func FindUnconfirmedCommit(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store, branch string, committedTip oid.ID) (oid.ID, error) {
	record, recordError := store.ReadPushRecord()
	keptRefs, keptError := history.ListKeptRefs(ctx, repo.Git)
	ownEmail, emailError := repo.GetCommitWriter().GetCommitterEmail(ctx)
	otherTips, tipsError := repo.ListTrackingTips(ctx)
	if err := cmp.Or(recordError, keptError, emailError, tipsError); err != nil {
		return oid.Zero, err
	}
	var pushedTips []oid.ID
	for _, kept := range keptRefs {
		if kept.Branch == branch {
			pushedTips = append(pushedTips, kept.Commit)
		}
	}
	// A cut-off replica can lack a push that a majority has accepted.
	acceptedTip := record.FindLastUpdate(api.BranchRefPrefix + branch).NewTip
	if _, err := repo.Objects.ReadCommit(acceptedTip); err == nil {
		pushedTips = append(pushedTips, acceptedTip)
	}
	delete(otherTips, branch)
	confirmedTips := append(slices.Clone(pushedTips), committedTip)
	commits, commitsError := history.SummarizeCommits(ctx, repo, []oid.ID{repo.BaseRevision}, confirmedTips, -1)
	exclusiveCommits, exclusiveError := history.SummarizeCommits(ctx, repo, []oid.ID{repo.BaseRevision}, slices.AppendSeq(confirmedTips, maps.Values(otherTips)), -1)
	if err := cmp.Or(commitsError, exclusiveError); err != nil {
		return oid.Zero, err
	}
	isExclusive := map[oid.ID]bool{}
	for _, commit := range exclusiveCommits {
		isExclusive[commit.ID] = true
	}
	for _, commit := range commits {
		// The server gives the merge that it makes for a submit the submitter's address.
		isMergeOfPush := len(commit.Parents) == 2 && slices.Contains(pushedTips, commit.Parents[1])
		isOwn := commit.CommitterEmail == ownEmail && len(commit.Parents) < 2
		if isOwn || (!isExclusive[commit.ID] && !isMergeOfPush) {
			return commit.ID, nil
		}
	}
	return oid.Zero, nil
}
