package localcarry

import (
	"context"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// FindMovedDeletes returns the carried files that the evidence of a move connects to the user's own changes since base, if a
// carry has deleted any. A restore to another path leaves no edit at the old one, and without the delete both paths would have
// the asset. If includesUncommitted is set, l must be of the current branch, and the working tree counts in place of l.Tip.
func (l LocalCarries) FindMovedDeletes(
	ctx context.Context, repo *gitrepo.Repository, base oid.ID, includesUncommitted bool,
) (map[filekey.Key]bool, error) {
	if len(l.ListFiles(func(key filekey.Key) bool { return l.Files[key].IsAbsent() && !l.IsEdited[key] })) == 0 {
		return nil, nil
	}
	var uncommittedPaths []string
	if includesUncommitted {
		changes, err := snapshot.ListChanges(ctx, repo)
		if err != nil {
			return nil, err
		}
		uncommittedPaths = sliceutil.ListDistinct(snapshot.ListChangedPaths(changes, func(snapshot.Change) bool { return true }))
	}
	isUncommitted := pathspec.MatchFiles(uncommittedPaths)
	isOwnChange := func(path string) bool {
		key := filekey.FromPath(path)
		return l.Files[key].Path == "" || l.IsEdited[key] || isUncommitted(path)
	}
	// The user's change of a carried file starts from the carried version, so its name alone is no evidence.
	oldVersions := map[string]trees.File{}
	for _, file := range l.Files {
		if !file.IsAbsent() && isOwnChange(file.Path) {
			oldVersions[file.Path] = file.File
		}
	}
	moves, err := snapshot.ListNetMovesFrom(ctx, repo, base, oldVersions, l.Tip, uncommittedPaths)
	isMoved := map[filekey.Key]bool{}
	for _, path := range moves.ListConnected(isOwnChange) {
		if !isOwnChange(path) {
			isMoved[filekey.FromPath(path)] = true
		}
	}
	return isMoved, err
}
