package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// newCarryResolver is newResolver for a command that replaces or drops the carries of local. newCarry is the commit that
// replaces them, or zero. A plan prefers a link to older content, so it would bring back a carried version that the user has
// discarded in a merge. This resolver keeps the user's version, which the push then accepts only with --overwrite.
func (s *Session) newCarryResolver(ctx context.Context, local localCarries, newCarry oid.ID) rewrite.Resolver {
	resolve := s.newResolver(ctx, local.branch.Scope)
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
			if ownTree, err = s.repo.GetTreeID(merge.Ours); err != nil {
				return resolution, err
			}
		default:
			return resolution, nil
		}
		resolution.Tree, err = s.replaceCarriedVersions(ctx, resolution.Tree, editedFiles, ownTree)
		return resolution, err
	}
}

// replaceCarriedVersions returns tree with the version in ownTree of each of carriedFiles that tree has.
func (s *Session) replaceCarriedVersions(ctx context.Context, tree oid.ID, carriedFiles []carry.File, ownTree oid.ID) (oid.ID, error) {
	var replacements []gitrepo.File
	for _, carried := range carriedFiles {
		merged, err := s.repo.LookUpInTree(tree, carried.Path)
		if err != nil {
			return tree, err
		}
		own, err := s.repo.LookUpInTree(ownTree, carried.Path)
		if err != nil {
			return tree, err
		}
		if merged.ID == carried.ID && own.ID != carried.ID {
			replacements = append(replacements, own)
		}
	}
	return s.repo.ReplaceFiles(ctx, tree, replacements)
}
