package snapshot

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/oid"
)

// ListNetMoves returns the moves that one commit on base would have, if it had the files of tip with the working
// versions of uncommittedPaths.
func ListNetMoves(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID, uncommittedPaths []string) (Moves, error) {
	return ListNetMovesFrom(ctx, repo, base, nil, tip, uncommittedPaths)
}

// ListNetMovesFrom is ListNetMoves, but a change of a path in oldVersions starts from that version, not from that of base.
func ListNetMovesFrom(
	ctx context.Context, repo *gitrepo.Repository, base oid.ID, oldVersions map[string]trees.File, tip oid.ID, uncommittedPaths []string,
) (Moves, error) {
	differences, err := repo.Trees.Diff(base, tip)
	if err != nil {
		return nil, err
	}
	isUncommitted := pathspec.MatchFiles(uncommittedPaths)
	differences = slices.DeleteFunc(differences, func(difference trees.Difference) bool {
		// The detector would download each merged edit that a sparse checkout omits.
		isEdit := !difference.Old.IsAbsent() && !difference.New.IsAbsent()
		return isUncommitted(difference.New.Path) || (isEdit && !repo.IsOnDisk(difference.New.Path))
	})
	working, err := ReadWorkingFiles(ctx, repo, uncommittedPaths, false)
	if err != nil {
		return nil, err
	}
	pathsOnDisk := map[oid.ID]string{}
	for _, file := range working {
		old, err := repo.Trees.LookUpFile(base, file.Path)
		if err != nil {
			return nil, err
		}
		differences, pathsOnDisk[file.ID] = append(differences, trees.Difference{Old: old, New: file}), file.Path
	}
	for index, difference := range differences {
		if old, isReplaced := oldVersions[difference.New.Path]; isReplaced {
			differences[index].Old = old
		}
	}
	return detectMoves(ctx, repo, differences, pathsOnDisk)
}
