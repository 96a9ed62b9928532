package snapshot

import (
	"context"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/git/object"
)

// ListPlaceholders returns the checked-out files that Git has written as their pointers.
// It reads only those whose size in the index is that of a pointer.
func ListPlaceholders(ctx context.Context, repo *gitrepo.Repository) ([]lfsfiles.PointerFile, error) {
	indexed, err := repo.GetWorktree().ListIndexedFiles(matchPointerSizes(repo))
	if err != nil {
		return nil, err
	}
	files := make([]gitrepo.File, 0, len(indexed))
	for _, file := range indexed {
		files = append(files, gitrepo.File{Path: file.Path, Mode: object.ModeFile, ID: file.ID})
	}
	return SelectPlaceholders(ctx, repo, files)
}

// HasSkippingFilter reports whether "git lfs install --skip-smudge" has made every checkout write placeholders.
func HasSkippingFilter(repo *gitrepo.Repository) bool {
	return strings.HasSuffix(repo.Config.Get("filter.lfs.process"), " --skip")
}
