package workcopy

import (
	"context"
	"slices"
	"strconv"
	"strings"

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
func (c *Copy) SummarizeCommits(ctx context.Context, tips, excluded []oid.ID, maxCount int) ([]CommitSummary, error) {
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
	output, err := c.Git.WithInput(input.String()).
		Read(ctx, "log", "--stdin", "-z", "--no-show-signature", "--no-use-mailmap",
			"--max-count="+strconv.Itoa(maxCount), "--format=%H%x00%P%x00%an%x00%ce%x00%s")
	if err != nil {
		return nil, err
	}
	var summaries []CommitSummary
	for fields := range slices.Chunk(gitcli.SplitFields(output), fieldCount) {
		ids, err := parseIDs(fields[0] + " " + fields[1])
		if err != nil || len(fields) < fieldCount {
			return nil, err
		}
		summaries = append(summaries, CommitSummary{
			ID: ids[0], Parents: ids[1:], AuthorName: fields[2], CommitterEmail: fields[3], Subject: fields[4],
		})
	}
	return summaries, nil
}

// GetCommitterEmail returns the address that this clone's commits get.
func (c *Copy) GetCommitterEmail(ctx context.Context) (string, error) {
	identity, err := c.Git.Read(ctx, "var", "GIT_COMMITTER_IDENT")
	_, rest, _ := strings.Cut(identity, "<")
	email, _, _ := strings.Cut(rest, ">")
	return email, err
}

// DiffWithParent returns the differences between commit and its first parent.
func (c *Copy) DiffWithParent(ctx context.Context, commit oid.ID) ([]Difference, error) {
	parsed, err := c.ReadCommit(commit)
	if err != nil {
		return nil, err
	}
	return c.Diff(ctx, getFirst(parsed.Parents), commit)
}

// ListPathsChangedByUnpushed returns the paths that the unpushed ancestors of tip change, once each.
func (c *Copy) ListPathsChangedByUnpushed(ctx context.Context, tip oid.ID) ([]string, error) {
	output, err := c.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature",
		"--diff-merges=first-parent", "-z", tip.String(), "--not", "--remotes="+c.Remote, "--")
	return slices.Compact(slices.Sorted(slices.Values(gitcli.SplitFields(output)))), err
}
