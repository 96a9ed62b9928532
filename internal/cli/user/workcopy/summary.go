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
	// CopyKey is the author, the author's time and the subject, which a rebase preserves.
	CopyKey string
	// Authorship is the author and the author's time, which an amend preserves.
	Authorship string
	// CommitTime is the committer's time, in Unix seconds.
	CommitTime int64
}

// SummarizeCommits returns the ancestors of tips that are not ancestors of excluded,
// newest first. A negative maxCount means no limit.
func (c *Copy) SummarizeCommits(ctx context.Context, tips, excluded []oid.ID, maxCount int) ([]CommitSummary, error) {
	const fieldCount = 7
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
			"--max-count="+strconv.Itoa(maxCount), "--format=%H%x00%P%x00%an%x00%ce%x00%s%x00%ae %at%x00%ct")
	if err != nil {
		return nil, err
	}
	var summaries []CommitSummary
	for fields := range slices.Chunk(gitcli.SplitFields(output), fieldCount) {
		ids, err := parseIDs(fields[0] + " " + fields[1])
		if err != nil || len(fields) < fieldCount {
			return nil, err
		}
		commitTime, _ := strconv.ParseInt(fields[6], 10, 64) // Git prints nothing for a malformed time.
		summaries = append(summaries, CommitSummary{
			ID: ids[0], Parents: ids[1:], AuthorName: fields[2], CommitterEmail: fields[3], Subject: fields[4],
			CopyKey: fields[5] + " " + fields[4], Authorship: fields[5], CommitTime: commitTime,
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

// FindAbsentVersions maps the unpushed ancestors of tip, other than merges, to the versions
// that they add and whose blobs this partial clone has not downloaded. It downloads nothing.
func (c *Copy) FindAbsentVersions(ctx context.Context, tip oid.ID) (map[oid.ID][]File, error) {
	output, err := c.Git.Read(
		ctx,
		"rev-list",
		"--objects",
		"--quiet",
		"--missing=print",
		tip.String(),
		"--not",
		"--remotes="+c.Remote,
	)
	if err != nil || output == "" {
		return nil, err
	}
	isAbsent := map[string]bool{}
	for field := range strings.FieldsSeq(output) {
		isAbsent[strings.TrimPrefix(field, "?")] = true
	}
	commits, err := c.ListUnpushed(ctx, tip, "--no-merges")
	if err != nil {
		return nil, err
	}
	versionsByCommit := map[oid.ID][]File{}
	for _, commit := range commits {
		differences, err := c.DiffWithParent(ctx, commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if isAbsent[difference.New.ID.String()] {
				versionsByCommit[commit] = append(versionsByCommit[commit], difference.New)
			}
		}
	}
	return versionsByCommit, nil
}

// DiffWithParent returns the differences between commit and its first parent.
func (c *Copy) DiffWithParent(ctx context.Context, commit oid.ID) ([]Difference, error) {
	parsed, err := c.ReadCommit(commit)
	if err != nil {
		return nil, err
	}
	return c.Diff(ctx, getFirst(parsed.Parents), commit)
}

// HaveSameChanges reports whether two commits change the same files from and to the same contents.
func (c *Copy) HaveSameChanges(ctx context.Context, left, right oid.ID) (bool, error) {
	if left == right {
		return true, nil
	}
	leftChanges, err := c.DiffWithParent(ctx, left)
	if err != nil {
		return false, err
	}
	rightChanges, err := c.DiffWithParent(ctx, right)
	return slices.Equal(leftChanges, rightChanges), err
}

// IsCopyOf reports whether candidate makes the changes of original, apart from those to paths that isIgnored selects.
func (c *Copy) IsCopyOf(ctx context.Context, candidate, original oid.ID, isIgnored func(path string) bool) (bool, error) {
	differences, err := c.DiffWithParent(ctx, original)
	if err != nil {
		return false, err
	}
	for _, difference := range differences {
		file, err := c.LookUpFile(candidate, difference.New.Path)
		if err != nil {
			return false, err
		}
		if file == difference.New || isIgnored(difference.New.Path) {
			continue
		}
		// A copy that needed a line merge has other blobs. The merge fails if a blob of a lost commit is absent.
		merge, mergeError := c.PickCommit(ctx, candidate, original)
		tree, err := c.GetTreeID(candidate)
		return mergeError == nil && len(merge.Conflicts) == 0 && merge.Tree == tree, err
	}
	return true, nil
}

// ListPathsChangedByUnpushed returns the paths that the unpushed ancestors of tip change, once each.
func (c *Copy) ListPathsChangedByUnpushed(ctx context.Context, tip oid.ID) ([]string, error) {
	output, err := c.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature",
		"--diff-merges=first-parent", "-z", tip.String(), "--not", "--remotes="+c.Remote, "--")
	return slices.Compact(slices.Sorted(slices.Values(gitcli.SplitFields(output)))), err
}
