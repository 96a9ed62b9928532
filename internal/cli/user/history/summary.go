package history

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// CommitSummary describes a commit without its files.
type CommitSummary struct {
	ID             oid.ID
	Parents        []oid.ID
	AuthorName     string
	CommitterEmail string
	Subject        string
}

// SummarizeCommits returns the ancestors of tips that are not ancestors of excluded,
// newest first. A negative maxCount means no limit.
func SummarizeCommits(ctx context.Context, repo *gitrepo.Repository, tips, excluded []oid.ID, maxCount int) ([]CommitSummary, error) {
	const fieldCount = 5
	if len(tips) == 0 {
		return nil, nil
	}
	var input strings.Builder
	for _, tip := range tips {
		input.WriteString(tip.String() + "\n")
	}
	for _, commit := range excluded {
		input.WriteString("^" + commit.String() + "\n")
	}
	output, err := repo.Git.WithInput(input.String()).
		Read(ctx, "log", "--stdin", "-z", "--no-show-signature", "--no-use-mailmap",
			"--max-count="+strconv.Itoa(maxCount), "--format=%H%x00%P%x00%an%x00%ce%x00%s")
	if err != nil {
		return nil, err
	}
	var summaries []CommitSummary
	for fields := range slices.Chunk(gitcli.SplitFields(output), fieldCount) {
		ids, err := oid.ParseAll(fields[0] + " " + fields[1])
		if err != nil || len(fields) < fieldCount {
			return nil, err
		}
		summaries = append(summaries, CommitSummary{
			ID: ids[0], Parents: ids[1:], AuthorName: fields[2], CommitterEmail: fields[3], Subject: fields[4],
		})
	}
	return summaries, nil
}

// DiffWithParent returns the differences between commit and its first parent.
func DiffWithParent(repo *gitrepo.Repository, commit oid.ID) ([]trees.Difference, error) {
	parsed, err := repo.Objects.ReadCommit(commit)
	if err != nil {
		return nil, err
	}
	return repo.Trees.Diff(gitrepo.GetFirst(parsed.Parents), commit)
}

// ListPathsChangedByUnpushed returns the paths that the unpushed ancestors of tip change, once each.
func ListPathsChangedByUnpushed(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) ([]string, error) {
	commits, err := ListUnpushed(ctx, repo, tip)
	if err != nil {
		return nil, err
	}
	paths, err := collectPaths(ctx, commits, func(commit oid.ID) ([]string, error) {
		differences, err := repo.DiffWithFirstParent(commit)
		return trees.ListPaths(differences), err
	})
	return sliceutil.ListDistinct(paths), err
}
