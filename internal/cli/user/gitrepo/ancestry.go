package gitrepo

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/oid"
)

// ListCommits runs "git rev-list" with arguments, parents first. It is for the selections that Ancestry does not have, such as by path.
func (repo *Repository) ListCommits(ctx context.Context, arguments ...string) ([]oid.ID, error) {
	return ReadIDs(ctx, repo.Git, append([]string{"rev-list", "--topo-order", "--reverse"}, arguments...)...)
}

// ListRange returns the ancestors of tip that excluded lacks, parents first. excluded may be zero.
func (repo *Repository) ListRange(excluded, tip oid.ID) ([]oid.ID, error) {
	return repo.Ancestry.ListCommits([]oid.ID{tip}, slices.DeleteFunc([]oid.ID{excluded}, oid.ID.IsZero))
}

// SelectMerges returns those of commits that have several parents.
func (repo *Repository) SelectMerges(commits []oid.ID) (merges []oid.ID, err error) {
	for _, id := range commits {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) > 1 {
			merges = append(merges, id)
		}
	}
	return merges, nil
}

// DiffWithParents returns the differences of commit from each of its parents, or from the empty tree if it has none.
func (repo *Repository) DiffWithParents(commit oid.ID) (differencesByParent [][]trees.Difference, err error) {
	parents, err := repo.Ancestry.ListParents(commit)
	if len(parents) == 0 {
		parents = []oid.ID{oid.Zero}
	}
	differencesByParent = make([][]trees.Difference, len(parents))
	for index := 0; err == nil && index < len(parents); index++ {
		differencesByParent[index], err = repo.Trees.Diff(parents[index], commit)
	}
	return differencesByParent, err
}

// DiffWithFirstParent returns the differences of commit from its first parent, or from the empty tree if it has none.
func (repo *Repository) DiffWithFirstParent(commit oid.ID) ([]trees.Difference, error) {
	parents, err := repo.Ancestry.ListParents(commit)
	if err != nil {
		return nil, err
	}
	return repo.Trees.Diff(GetFirst(parents), commit)
}

// ListOwnPaths returns the paths at which commit differs from every parent.
func (repo *Repository) ListOwnPaths(commit oid.ID) ([]string, error) {
	differencesByParent, err := repo.DiffWithParents(commit)
	paths, counts := []string{}, map[string]int{}
	for _, difference := range slices.Concat(differencesByParent...) {
		if counts[difference.New.Path]++; counts[difference.New.Path] == len(differencesByParent) {
			paths = append(paths, difference.New.Path)
		}
	}
	return paths, err
}
