package history

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// CommitPathCache has the paths that each commit has changed. A merge changes those that differ from every parent.
type CommitPathCache map[oid.ID][]string

// ListCommitPaths returns the changed paths of each commit that tip has and excludedTip lacks, and adds them to cache.
func ListCommitPaths(ctx context.Context, repo *gitrepo.Repository, tip, excludedTip oid.ID, cache CommitPathCache) ([][]string, error) {
	arguments := []string{"rev-list", tip.String()}
	if !excludedTip.IsZero() {
		arguments = append(arguments, "^"+excludedTip.String())
	}
	commits, err := gitrepo.ReadIDs(ctx, repo.Git, arguments...)
	if err != nil {
		return nil, err
	}
	uncached := slices.DeleteFunc(slices.Clone(commits), func(commit oid.ID) bool { return cache[commit] != nil })
	if err := readCommitPaths(ctx, repo, uncached, cache); err != nil {
		return nil, err
	}
	paths := make([][]string, len(commits))
	for index, commit := range commits {
		paths[index] = cache[commit]
	}
	return paths, nil
}

func readCommitPaths(ctx context.Context, repo *gitrepo.Repository, commits []oid.ID, cache CommitPathCache) error {
	if len(commits) == 0 {
		return nil
	}
	output, err := repo.Git.WithInput(gitrepo.FormatIDLines(commits)).Read(ctx,
		"diff-tree", "--stdin", "--always", "--root", "--no-renames", "-c", "--raw", "-r", "-z")
	var commit oid.ID
	// A commit's id precedes its changes, each of which has a header and a path.
	for fields := gitcli.SplitFields(output); err == nil && len(fields) > 0; fields = fields[1:] {
		if strings.HasPrefix(fields[0], ":") && len(fields) > 1 {
			fields = fields[1:]
			cache[commit] = append(cache[commit], fields[0])
		} else if commit, err = oid.Parse(fields[0]); err == nil {
			cache[commit] = []string{}
		}
	}
	return err
}
