package rewrite

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// PlanOmission returns the Rewriting that copies the unpushed ancestors of tip onto onto, without omitted.
// One of omitted stays if it is a merge that brings a copied commit to the first-parent line.
func PlanOmission(ctx context.Context, repo *gitrepo.Repository, tip, onto oid.ID, omitted []oid.ID) (Rewriting, error) {
	rewriting := Rewriting{Onto: onto, IsOmitted: map[oid.ID]bool{}}
	commits, err := repo.ListRange(onto, tip)
	if err != nil {
		return rewriting, err
	}
	unpushed, err := history.ListUnpushed(ctx, repo, tip)
	isUnpushed, isOmitted, hasCopiedAncestor := sets.FromSlice(unpushed), sets.FromSlice(omitted), map[oid.ID]bool{}
	isCopied := func(id oid.ID) bool { return hasCopiedAncestor[id] }
	for _, id := range commits {
		if !isUnpushed[id] && !isOmitted[id] {
			continue
		}
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return rewriting, err
		}
		rewriting.Commits = append(rewriting.Commits, id)
		hasCopiedAncestor[id] = !isOmitted[id] || slices.ContainsFunc(commit.Parents, isCopied)
		if isOmitted[id] && len(commit.Parents) > 0 && !slices.ContainsFunc(commit.Parents[1:], isCopied) {
			rewriting.IsOmitted[id] = true
		}
	}
	return rewriting, err
}

// ListDependentPaths returns the paths that a copied commit of rewriting changes after an omitted one, unless
// rewriting.Onto has the omitted version. A three-way merge would drop a revert of that version without a conflict.
func ListDependentPaths(repo *gitrepo.Repository, rewriting Rewriting) ([]string, error) {
	omittedVersions, isDependent := map[string]trees.File{}, map[string]bool{}
	for _, id := range rewriting.Commits {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		differences, err := history.DiffWithParent(repo, id)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			path := difference.New.Path
			if rewriting.IsOmitted[id] {
				omittedVersions[path] = difference.New
				continue
			}
			omitted, isOmitted := omittedVersions[path]
			if !isOmitted || (len(commit.Parents) > 1 && difference.New == omitted) {
				continue
			}
			current, err := repo.Trees.LookUpFile(rewriting.Onto, path)
			if err != nil {
				return nil, err
			}
			if current.ID != omitted.ID {
				isDependent[path] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isDependent)), nil
}
