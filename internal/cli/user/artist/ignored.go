package artist

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
)

// refuseIgnoredFiles refuses selectors that name an ignored file, which the commit would omit.
func (s *Session) refuseIgnoredFiles(ctx context.Context, selectors []pathspec.Selector) error {
	paths, err := snapshot.ListIgnoredFiles(ctx, s.repo, selectors)
	if err != nil || len(paths) == 0 {
		return err
	}
	return refuse(CodeUsage, "Git ignores "+describePaths(paths)+". Nothing was committed.",
		"Omit each ignored path, or add it and submit again:  git add --force --sparse "+s.formatPathspecs(paths))
}

// listIgnoredObstacles returns the ignored files that selectors name and that a sync would overwrite: the tip of
// branch or a chain's head has their path. Any other ignored file may be private, and must not be uploaded.
func (s *Session) listIgnoredObstacles(ctx context.Context, branch api.Branch, selectors []pathspec.Selector) ([]string, error) {
	paths, err := snapshot.ListIgnoredFiles(ctx, s.repo, selectors)
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	statuses, _, err := s.checkFiles(ctx, branch, s.getBaseRevision(), mapSlice(paths, api.EncodePath))
	if err != nil {
		return nil, err
	}
	tip, err := s.fetchBranch(ctx, branch)
	if err != nil {
		return nil, err
	}
	files, err := s.repo.LookUpFiles(tip, paths)
	var obstacles []string
	for index, file := range files {
		if head := statuses[index].Head; !file.IsAbsent() || (head != nil && head.Content != "") {
			obstacles = append(obstacles, paths[index])
		}
	}
	return obstacles, err
}
