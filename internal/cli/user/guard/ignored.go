package guard

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
)

// RefuseIgnoredFiles refuses selectors that name an ignored file, which the commit would omit.
func RefuseIgnoredFiles(ctx context.Context, repo *gitrepo.Repository, selectors []pathspec.Selector) error {
	paths, err := snapshot.ListIgnoredFiles(ctx, repo, selectors)
	if err != nil || len(paths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeUsage, "Git ignores "+refusal.DescribePaths(paths)+". Nothing was committed.",
		advice.NewRemedy("Omit each ignored path, or add it and submit again", buildGitCommand(repo, "git add --force --sparse", paths)))
}

// ListIgnoredObstacles returns the ignored files that selectors name and that a sync would overwrite: the tip of
// branch or a chain's head has their path. Any other ignored file may be private, and must not be uploaded.
func (g *Guard) ListIgnoredObstacles(ctx context.Context, branch api.Branch, selectors []pathspec.Selector) ([]string, error) {
	paths, err := snapshot.ListIgnoredFiles(ctx, g.repo, selectors)
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	statuses, _, err := filestate.CheckFiles(ctx, g.server, g.reporter, branch, connection.GetBaseRevision(g.repo), sliceutil.MapSlice(paths, api.EncodePath))
	if err != nil {
		return nil, err
	}
	tip, err := branches.FetchBranch(ctx, g.repo, g.server, branch)
	if err != nil {
		return nil, err
	}
	files, err := g.repo.Trees.LookUpFiles(tip, paths)
	var obstacles []string
	for index, file := range files {
		if head := statuses[index].Head; !file.IsAbsent() || (head != nil && head.Content != "") {
			obstacles = append(obstacles, paths[index])
		}
	}
	return obstacles, err
}
