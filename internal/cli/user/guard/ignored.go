package guard

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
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

// RefuseIgnoredObstacles precedes advice to commit paths, which block command. An ignored file may be private, and a commit would publish it.
func RefuseIgnoredObstacles(ctx context.Context, repo *gitrepo.Repository, paths []string, command advice.Script) error {
	selectors := sliceutil.MapSlice(paths, func(path string) pathspec.Selector { return pathspec.Selector{Kind: pathspec.KindFile, Path: path} })
	ignoredPaths, err := snapshot.ListIgnoredFiles(ctx, repo, selectors)
	if err != nil || len(ignoredPaths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits,
		"The update would overwrite your ignored "+refusal.DescribePaths(ignoredPaths)+", since someone has committed a file there. Nothing was changed.",
		advice.NewRemedy("Move yours to a stash, which stays on this computer, and try again", buildGitCommand(repo, "git stash push --all", ignoredPaths), command))
}

// RefuseIgnoredSidecars refuses changes that create an asset whose sidecar Git ignores, so that the commit would omit its GUID.
func RefuseIgnoredSidecars(ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change) error {
	paths, err := snapshot.ListIgnoredSidecars(ctx, repo, changes)
	if err != nil || len(paths) == 0 || options.OverwriteGUIDs {
		return err
	}
	command := options.BuildCommitCommand()
	options.OverwriteGUIDs = true
	return advice.Refuse(refusal.CodeLocalEdits, describeIgnoredSidecars(paths)+" Nothing was committed.",
		advice.NewRemedy("Add each sidecar, and submit again", buildGitCommand(repo, "git add --force --sparse", paths), command),
		advice.NewRemedy("Or publish the asset without its GUID", options.BuildCommitCommand()))
}

// MarkIgnoredSidecars corrects the reports of the assets that RefuseIgnoredSidecars refuses. changes are all uncommitted ones.
func MarkIgnoredSidecars(
	ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, changes []snapshot.Change, reports []filestate.FileReport,
) error {
	paths, err := snapshot.ListIgnoredSidecars(ctx, repo, changes)
	if err != nil || len(paths) == 0 {
		return err
	}
	isOwner := pathspec.MatchFiles(sliceutil.MapSlice(paths, filekey.GetGroupPath))
	for index := range reports {
		if isOwner(reports[index].Path) {
			reports[index].IsSafeToPush = false
		}
	}
	notice.NotifyInfo(reporter, describeIgnoredSidecars(paths),
		advice.NewRemedy("Add each sidecar", buildGitCommand(repo, "git add --force --sparse", paths)))
	return nil
}

func describeIgnoredSidecars(paths []string) string {
	return "Git ignores " + refusal.DescribePaths(paths) + ", without which an asset has no GUID."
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
