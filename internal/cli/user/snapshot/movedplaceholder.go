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
	index, err := repo.Index.Read()
	if err != nil {
		return err
	}
	var sources []worktree.Version
	isPointerSized := matchPointerSizes(repo)
	for _, entry := range index.Entries {
		if isPointerSized(&entry) && isReplaced[entry.ID] && !repo.IsOnDisk(entry.Path) {
			sources = append(sources, GetVersion(GetFile(entry)))
		}
	}
	return updateUnmaterializedVersions(repo, func(versions unmaterializedVersions) error {
		for _, source := range sources {
			// followUnmaterializedVersions drops a record with a zero EditID while the index has its version. No file has a commit's id.
			if versions[source].EditID.IsZero() {
				versions[source] = unmaterializedVersion{EditID: repo.Head, IsSeen: true}
			}
		}
		return nil
	})
}
