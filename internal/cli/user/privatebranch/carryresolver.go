package privatebranch

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// NewCarryResolver is NewResolver for a command that replaces or drops the carries of local. newCarry is the commit that
// replaces them, or zero. A plan prefers a link to older content, so it would bring back a carried version that the user has
// discarded in a merge. This resolver keeps the user's version, which the push then accepts only with --overwrite.
func NewCarryResolver(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, local localcarry.LocalCarries, newCarry oid.ID) rewrite.Resolver {
	resolve := mergeplan.NewResolver(ctx, repo, server, local.Branch.Scope)
	return func(merge rewrite.Merge) (rewrite.Resolution, error) {
		resolution, err := resolve(merge)
		if err != nil {
			return resolution, err
		}
		editedFiles, ownTree := local.ListFiles(func(key filekey.Key) bool { return local.IsEdited[key] }), merge.Tree
		switch {
		case merge.IsCommitted:
			isResolved := pathspec.MatchFiles(merge.Resolved)
			editedFiles = slices.DeleteFunc(editedFiles, func(file carry.File) bool { return !isResolved(file.Path) })
		case merge.Theirs == newCarry && !merge.IsCherryPick:
			if ownTree, err = repo.Trees.GetRoot(merge.Ours); err != nil {
				return resolution, err
			}
		default:
			return resolution, nil
		}
		resolution.Tree, err = replaceCarriedVersions(repo, resolution.Tree, editedFiles, ownTree)
		return resolution, err
	}
}

// replaceCarriedVersions returns tree with the version in ownTree of each of carriedFiles that tree has.
func replaceCarriedVersions(repo *gitrepo.Repository, tree oid.ID, carriedFiles []carry.File, ownTree oid.ID) (oid.ID, error) {
	var replacements []trees.File
	for _, carried := range carriedFiles {
		merged, err := repo.Trees.LookUpInTree(tree, carried.Path)
		if err != nil {
			return tree, err
		}
		own, err := repo.Trees.LookUpInTree(ownTree, carried.Path)
		if err != nil {
			return tree, err
		}
		if merged.ID == carried.ID && own.ID != carried.ID {
			replacements = append(replacements, own)
		}
	}
	return repo.Trees.ReplaceFiles(tree, replacements)
}
