package snapshot

import (
	"context"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
)

// ListPlaceholders returns the checked-out files that Git has written as their pointers.
// It reads only those whose size in the index is that of a pointer.
func ListPlaceholders(ctx context.Context, repo *gitrepo.Repository) ([]lfsfiles.PointerFile, error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	var files []trees.File
	isPointerSized := matchPointerSizes(repo)
	for position := range index.Entries {
		if isPointerSized(&index.Entries[position]) {
			files = append(files, GetFile(index.Entries[position]))
		}
	}
	return SelectPlaceholders(ctx, repo, files)
}

// HasSkippingFilter reports whether "git lfs install --skip-smudge" has made every checkout write placeholders.
func HasSkippingFilter(repo *gitrepo.Repository) bool {
	return strings.HasSuffix(repo.Config.Get("filter.lfs.process"), " --skip")
}

// IsSmudgeSkipped reports whether Git LFS writes every file as a placeholder. Its true values differ from Git's.
func IsSmudgeSkipped(repo *gitrepo.Repository) bool {
	return slices.Contains([]string{"true", "1", "on", "yes", "t"}, strings.ToLower(os.Getenv("GIT_LFS_SKIP_SMUDGE"))) || HasSkippingFilter(repo)
}

// IsSmudgeLimited reports whether the user's settings make Git LFS write some files as placeholders.
func IsSmudgeLimited(repo *gitrepo.Repository) bool {
	return IsSmudgeSkipped(repo) || repo.Config.Get("lfs.fetchinclude")+repo.Config.Get("lfs.fetchexclude") != ""
}
