package gittransfer

import (
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ReadServerTips returns the tips, by branch, of repository, which is a URL or the name of a remote.
func ReadServerTips(ctx context.Context, git gitcli.Runner, repository string) (map[string]oid.ID, error) {
	output, err := git.Read(ctx, "ls-remote", "--heads", "--", repository)
	tips := map[string]oid.ID{}
	for line := range strings.Lines(output) {
		revision, branch, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t"+api.BranchRefPrefix)
		if tips[branch], err = oid.Parse(revision); err != nil {
			return nil, err
		}
	}
	return tips, err
}

// ListUntrackedCommits returns the ancestors of tips that no remote-tracking ref has, newest first.
func ListUntrackedCommits(ctx context.Context, repo *gitrepo.Repository, tips ...oid.ID) ([]oid.ID, error) {
	commits, err := history.ListUnpushed(ctx, repo, tips...)
	slices.Reverse(commits)
	return commits, err
}

// FindServerBranch returns a branch of the server that contains commit, or "". Unless commit
// is a tip, it downloads the commits and trees of every branch. It writes no ref.
func FindServerBranch(ctx context.Context, repo *gitrepo.Repository, commit oid.ID) (string, error) {
	tips, err := ReadServerTips(ctx, repo.Git, repo.Remote)
	if err != nil {
		return "", err
	}
	branchesByTip := map[oid.ID]string{}
	for _, branch := range slices.Backward(slices.Sorted(maps.Keys(tips))) {
		branchesByTip[tips[branch]] = branch
	}
	if branch, isTip := branchesByTip[commit]; isTip {
		return branch, nil
	}
	allTips := slices.Collect(maps.Keys(branchesByTip))
	missing := repo.Objects.ListMissing(allTips)
	if err := Fetch(ctx, repo, nil, missing); err != nil {
		return "", err
	}
	descendants, err := gitrepo.ReadIDs(ctx, repo.Git.WithInput(gitrepo.FormatIDLines(allTips)),
		"rev-list", "--topo-order", "--reverse", "--ancestry-path", "--stdin", "^"+commit.String())
	for _, descendant := range descendants {
		if branch, isTip := branchesByTip[descendant]; isTip {
			return branch, nil
		}
	}
	return "", err
}
