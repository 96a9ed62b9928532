package history

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// CommitPathCache has the paths that each commit has changed. A merge changes those that differ from every parent.
type CommitPathCache map[oid.ID][]string

// ListCommitPaths returns the changed paths of each commit that tip has and excludedTip lacks, and adds them to cache.
func ListCommitPaths(ctx context.Context, repo *gitrepo.Repository, tip, excludedTip oid.ID, cache CommitPathCache) ([][]string, error) {
	commits, err := repo.ListRange(excludedTip, tip)
	slices.Reverse(commits)
	paths := make([][]string, len(commits))
	for index, commit := range commits {
		if cache[commit] == nil {
			ownPaths, err := repo.ListOwnPaths(commit)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			cache[commit] = ownPaths
		}
		paths[index] = cache[commit]
	}
	return paths, err
}
