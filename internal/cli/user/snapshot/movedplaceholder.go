package snapshot

import (
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// RecordReplacedMoves marks the former version of each of placeholders as seen that was moved without Git to one of replacedPaths.
// Its content is now on disk there, so a later edit is based on it.
func RecordReplacedMoves(repo *gitrepo.Repository, placeholders []lfsfiles.PointerFile, replacedPaths []string) error {
	isReplacedPath, isReplaced := pathspec.MatchFiles(replacedPaths), map[oid.ID]bool{}
	for _, file := range placeholders {
		isReplaced[file.ID] = isReplaced[file.ID] || isReplacedPath(file.Path)
	}
	if len(replacedPaths) == 0 {
		return nil
	}
	isPointerSized := matchPointerSizes(repo)
	sources, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		return isReplaced[file.ID] && isPointerSized(file) && !repo.IsOnDisk(file.Path)
	})
	if err != nil || len(sources) == 0 {
		return err
	}
	return updateUnseenVersions(repo, func(versions unseenVersions) error {
		for _, source := range sources {
			// followUnseenVersions drops a record with a zero EditID while the index has its version. No file has a commit's id.
			if versions[source.Version].EditID.IsZero() {
				versions[source.Version] = unseenVersion{EditID: repo.Head, IsSeen: true}
			}
		}
		return nil
	})
}
