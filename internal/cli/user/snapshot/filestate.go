package snapshot

import (
	"io/fs"

	"causal.example/causal/internal/cli/user/gitrepo"
)

// FileStates has the metadata of working files at one moment, by path. It is nil for a path without a file.
type FileStates map[string]fs.FileInfo

// AddFileStates keeps the entries that snapshot already has.
func AddFileStates(repo *gitrepo.Repository, snapshot FileStates, paths ...string) {
	for _, path := range paths {
		if _, isKnown := snapshot[path]; !isKnown {
			snapshot[path], _ = repo.GetWorktree().Lstat(path) // After an error, any file at path counts as changed.
		}
	}
}
