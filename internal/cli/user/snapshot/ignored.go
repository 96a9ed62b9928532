package snapshot

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/gitcli"
)

// ignoredBatchSize is the number of paths per command line, whose length is limited.
const ignoredBatchSize = 100

// ListIgnoredFiles returns the ignored files that selectors name individually, and that neither HEAD nor the index has.
func ListIgnoredFiles(ctx context.Context, repo *gitrepo.Repository, selectors []pathspec.Selector) ([]string, error) {
	var newPaths, ignoredPaths []string
	for _, selector := range selectors {
		if selector.Kind != pathspec.KindFile {
			continue
		}
		committed, err := repo.Trees.LookUpFile(repo.Head, selector.Path)
		if err != nil {
			return nil, err
		}
		if committed.IsAbsent() {
			newPaths = append(newPaths, selector.Path)
		}
	}
	git := repo.Git.WithEnvironment("GIT_LITERAL_PATHSPECS=1")
	for batch := range slices.Chunk(newPaths, ignoredBatchSize) {
		output, err := git.Read(ctx, append([]string{"ls-files", "-z", "--others", "--ignored", "--exclude-standard", "--sparse", "--"}, batch...)...)
		if err != nil {
			return nil, err
		}
		ignoredPaths = append(ignoredPaths, gitcli.SplitFields(output)...)
	}
	return ignoredPaths, nil
}
