package gitrepo

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

func (repo *Repository) ListCommits(ctx context.Context, arguments ...string) ([]oid.ID, error) {
	// With a commit graph, this order is four times slower when it excludes thousands of branches.
	git := repo.Git.WithSetting("core.commitGraph", "false")
	return ReadIDs(ctx, git, append([]string{"rev-list", "--topo-order", "--reverse"}, arguments...)...)
}

// FindMergeBase returns a best common ancestor, or zero if there is none.
func (repo *Repository) FindMergeBase(ctx context.Context, left, right oid.ID) (oid.ID, error) {
	return ReadID(ctx, repo.Git, "merge-base", left.String(), right.String())
}

// ListMissingCommits returns those of commits that are not in the clone. Unlike
// most git commands it does not make a partial clone download them.
func (repo *Repository) ListMissingCommits(ctx context.Context, commits ...oid.ID) ([]oid.ID, error) {
	var input strings.Builder
	for _, commit := range commits {
		input.WriteString(commit.String() + "\n")
	}
	found, err := ReadIDs(ctx, repo.Git.WithInput(input.String()), "rev-list", "--missing=allow-any", "--ignore-missing", "--no-walk", "--stdin")
	isPresent := make(map[oid.ID]bool, len(found))
	for _, commit := range found {
		isPresent[commit] = true
	}
	return slices.DeleteFunc(slices.Clone(commits), func(commit oid.ID) bool { return isPresent[commit] }), err
}

// IsAncestor reports whether descendant is, or descends from, ancestor, which
// need not be in the clone.
func (repo *Repository) IsAncestor(ctx context.Context, ancestor, descendant oid.ID) (bool, error) {
	if missing, err := repo.ListMissingCommits(ctx, ancestor); len(missing) > 0 {
		return false, err
	}
	err := repo.Git.Run(ctx, "merge-base", "--is-ancestor", ancestor.String(), descendant.String())
	if gitcli.HasExitCode(err, 1) {
		return false, nil
	}
	return err == nil, err
}
