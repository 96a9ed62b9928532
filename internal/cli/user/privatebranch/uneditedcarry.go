package privatebranch

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// RemoveUneditedCarries removes the unstaged changes of carried files that still have the carried content, unless selectors
// name them. Git also reports a new mode or LFS filter as a change, and committing that would publish the carry.
func RemoveUneditedCarries(ctx context.Context, repo *gitrepo.Repository, changes []snapshot.Change, selectors []pathspec.Selector) ([]snapshot.Change, error) {
	history, err := carry.NewStore(repo).ReadHistory(ctx, repo.Head, repo.SharedBase)
	if err != nil || len(history.Files) == 0 {
		return changes, err
	}
	var paths []string
	isNamed := guard.MatchNamedFiles(repo, selectors)
	for _, change := range changes {
		key := filekey.FromPath(change.Path)
		if file := history.Files[key]; file.Path == change.Path && !history.IsEdited[key] && !change.IsStaged && !isNamed(change.Path) {
			paths = append(paths, change.Path)
		}
	}
	if len(paths) == 0 {
		return changes, nil
	}
	inventory, err := snapshot.ReadInventory(ctx, repo, paths, false)
	isUnedited := map[string]bool{}
	for _, file := range inventory.Files {
		isUnedited[file.Working.Path] = positions.HasSameContent(file.Working, file.Committed)
	}
	return slices.DeleteFunc(changes, func(change snapshot.Change) bool { return isUnedited[change.Path] }), err
}
