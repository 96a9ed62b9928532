package gitrepo

import (
	"cmp"
	"context"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/oid"
)

// ListFileChanges returns by path, oldest first, the changes of the commits other than merges that tip has and excludedTip lacks.
func (repo *Repository) ListFileChanges(ctx context.Context, tip, excludedTip oid.ID) (map[string][]trees.Difference, error) {
	commits, err := repo.ListRange(excludedTip, tip)
	changes := map[string][]trees.Difference{}
	for _, commit := range commits {
		parents, err := repo.Ancestry.ListParents(commit)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if len(parents) != 1 {
			continue
		}
		differences, err := repo.Trees.Diff(parents[0], commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			changes[difference.New.Path] = append(changes[difference.New.Path], difference)
		}
	}
	return changes, err
}
