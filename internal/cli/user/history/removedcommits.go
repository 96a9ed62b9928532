package history

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// ListRemovedCommits returns, parents first, the ancestors of commit that the remote-tracking ref of the current branch
// once had, and that neither it nor that of one of trunks has now. tip is the current value of that ref.
func ListRemovedCommits(ctx context.Context, repo *gitrepo.Repository, commit, tip oid.ID, trunks ...string) ([]oid.ID, error) {
	earlierTips, err := ListEarlierTips(ctx, repo, repo.Branch)
	if err != nil {
		return nil, err
	}
	clonedTip := FindInitialTip(ctx, repo, repo.Branch, len(earlierTips))
	newCommits, err := repo.Ancestry.ListCommits([]oid.ID{commit}, slices.DeleteFunc(append(earlierTips, clonedTip, tip), oid.ID.IsZero))
	if err != nil {
		return nil, err
	}
	if added, err := repo.ListRange(tip, commit); err != nil || len(added) == len(newCommits) {
		return nil, err
	}
	isNew := sets.FromSlice(newCommits)
	excluded := []oid.ID{tip}
	for _, trunk := range trunks {
		trunkTip, err := repo.ResolveCommit(ctx, repo.GetTrackingRef(trunk))
		if err != nil {
			return nil, err
		}
		excluded = append(excluded, trunkTip)
	}
	unlanded, err := repo.Ancestry.ListCommits([]oid.ID{commit}, slices.DeleteFunc(excluded, oid.ID.IsZero))
	return slices.DeleteFunc(unlanded, func(id oid.ID) bool { return isNew[id] }), err
}

// HasMergeWithOwnChanges reports a merge in excluded..commit with a change that none of its parents has. A rebase drops it.
func HasMergeWithOwnChanges(ctx context.Context, repo *gitrepo.Repository, excluded, commit oid.ID) (bool, error) {
	merges, err := repo.ListCommits(ctx, "--merges", excluded.String()+".."+commit.String())
	if err != nil {
		return false, err
	}
	patch, err := repo.Git.WithInput(gitrepo.FormatIDLines(merges)).Read(ctx, "diff-tree", "--stdin", "--cc", "--no-commit-id")
	return strings.TrimSpace(patch) != "", err
}

// JoinCommits creates a commit, on no branch, that descends from each of commits and has the tree of the first.
func JoinCommits(ctx context.Context, repo *gitrepo.Repository, commits []oid.ID) (oid.ID, error) {
	isParent := map[oid.ID]bool{}
	for _, id := range commits {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		for _, parent := range commit.Parents {
			isParent[parent] = true
		}
	}
	tree, err := repo.Trees.GetRoot(commits[0])
	if err != nil {
		return oid.Zero, err
	}
	parents := slices.DeleteFunc(slices.Clone(commits), func(id oid.ID) bool { return isParent[id] })
	return repo.GetCommitWriter().CreateUnsigned(ctx, tree, "Join the commits that a rebase omits\n", parents...)
}
