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
}

// SummarizeCommits returns the ancestors of tips that are not ancestors of excluded,
// newest first. A negative maxCount means no limit.
func (c *Copy) SummarizeCommits(ctx context.Context, tips, excluded []oid.ID, maxCount int) ([]CommitSummary, error) {
	const fieldCount = 6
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
			"--max-count="+strconv.Itoa(maxCount), "--format=%H%x00%P%x00%an%x00%ce%x00%s%x00%ae %at")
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
			CopyKey: fields[5] + " " + fields[4],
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

// ListCommitsWithAbsentBlobs returns the unpushed ancestors of tip, other than merges,
// that add a blob which this partial clone has not downloaded. It downloads nothing.
func (c *Copy) ListCommitsWithAbsentBlobs(ctx context.Context, tip oid.ID) (map[oid.ID]bool, error) {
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
	isIncomplete := map[oid.ID]bool{}
	for _, commit := range commits {
		differences, err := c.DiffWithParent(ctx, commit)
		if err != nil {
			return nil, err
		}
		isIncomplete[commit] = slices.ContainsFunc(differences, func(difference Difference) bool {
			return isAbsent[difference.New.ID.String()]
		})
	}
	return isIncomplete, nil
}

// DiffWithParent returns the differences between commit and its first parent.
func (c *Copy) DiffWithParent(ctx context.Context, commit oid.ID) ([]Difference, error) {
	parsed, err := c.ReadCommit(commit)
	if err != nil {
		return nil, err
	}
	return c.Diff(ctx, getFirst(parsed.Parents), commit)
}

// Transplant copies the unpushed ancestors of tip onto target, a pushed commit, and
// returns the copy of tip. It leaves out the commits in isOmitted, except merges, and
// keeps the merges that still join two histories. It moves no ref. resolve decides each step.
func (c *Copy) Transplant(
	ctx context.Context, tip, target oid.ID, isOmitted map[oid.ID]bool, resolve Resolver,
) (oid.ID, error) {
	commits, err := c.ListUnpushed(ctx, tip)
	if err != nil {
		return oid.Zero, err
	}
	plan := transplant{workingCopy: c, target: target, copies: map[oid.ID]oid.ID{}, resolve: resolve}
	for _, commit := range commits {
		if plan.copies[commit], err = plan.copyCommit(ctx, commit, isOmitted[commit]); err != nil {
			return oid.Zero, err
		}
	}
	return plan.findCopy(ctx, tip)
}

type transplant struct {
	workingCopy *Copy
	target      oid.ID
	copies      map[oid.ID]oid.ID
	resolve     Resolver
}

// findCopy returns the copy of an unpushed commit. A pushed one becomes the target if that contains it.
func (t transplant) findCopy(ctx context.Context, commit oid.ID) (oid.ID, error) {
	if copied, isCopied := t.copies[commit]; isCopied {
		return copied, nil
	}
	isInTarget, err := t.workingCopy.IsAncestor(ctx, commit, t.target)
	if isInTarget {
		return t.target, nil
	}
	return commit, err
}

func (t transplant) copyCommit(ctx context.Context, commit oid.ID, isOmitted bool) (oid.ID, error) {
	original, err := t.workingCopy.ReadCommit(commit)
	if err != nil || len(original.Parents) == 0 {
		return commit, err
	}
	parents := make([]oid.ID, len(original.Parents))
	for index, parent := range original.Parents {
		if parents[index], err = t.findCopy(ctx, parent); err != nil {
			return oid.Zero, err
		}
	}
	switch {
	case len(parents) == 1 && isOmitted:
		return parents[0], nil
	case slices.Equal(parents, original.Parents):
		return commit, nil
	case len(parents) == 1:
		return t.workingCopy.cherryPick(ctx, commit, t.resolve, parents...)
	}
	return t.copyMerge(ctx, commit, original.Parents, parents)
}

// copyMerge applies what the merge changed in its first parent to that parent's copy, which
// preserves its resolutions. That would restore commits that were omitted from another
// parent, so a merge with such a parent is made anew.
func (t transplant) copyMerge(ctx context.Context, merge oid.ID, oldParents, parents []oid.ID) (oid.ID, error) {
	c := t.workingCopy
	if slices.Equal(parents[1:], oldParents[1:]) {
		return c.cherryPick(ctx, merge, t.resolve, parents...)
	}
	original, err := c.ReadCommit(merge)
	if err != nil {
		return oid.Zero, err
	}
	result := parents[0]
	for _, parent := range parents[1:] {
		base, err := c.FindMergeBase(ctx, result, parent)
		switch {
		case err != nil:
			return oid.Zero, err
		case base == result:
			result = parent
		case base != parent:
			tree, err := c.resolveMerge(ctx, result, parent, t.resolve)
			if err != nil {
				return oid.Zero, err
			}
			if result, err = c.CopyCommit(ctx, original, tree, result, parent); err != nil {
				return oid.Zero, err
			}
		}
	}
	return t.copyAmendments(ctx, merge, result)
}

// copyAmendments adds to result the changes that merge made to files which all of its parents agree on.
func (t transplant) copyAmendments(ctx context.Context, merge, result oid.ID) (oid.ID, error) {
	c := t.workingCopy
	original, err := c.ReadCommit(merge)
	if err != nil {
		return oid.Zero, err
	}
	differences, err := c.DiffWithParent(ctx, merge)
	if err != nil {
		return oid.Zero, err
	}
	var oldFiles []File
	for _, difference := range differences {
		versions, err := c.LookUpVersions(difference.New.Path, original.Parents...)
		if err != nil {
			return oid.Zero, err
		}
		if len(slices.Compact(versions)) == 1 {
			oldFiles = append(oldFiles, versions[0])
		}
	}
	if len(oldFiles) == 0 {
		return result, nil
	}
	unamendedTree, err := c.ReplaceFiles(ctx, original.Tree, oldFiles)
	if err != nil {
		return oid.Zero, err
	}
	unamended, err := c.CopyCommit(ctx, original, unamendedTree, original.Parents...)
	if err != nil {
		return oid.Zero, err
	}
	amended, err := c.CopyCommit(ctx, original, original.Tree, unamended)
	if err != nil {
		return oid.Zero, err
	}
	return c.cherryPick(ctx, amended, t.resolve, result)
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

// ListPathsChangedByUnpushed returns the paths that the unpushed ancestors of tip change, once each.
func (c *Copy) ListPathsChangedByUnpushed(ctx context.Context, tip oid.ID) ([]string, error) {
	output, err := c.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature",
		"--diff-merges=first-parent", "-z", tip.String(), "--not", "--remotes="+c.Remote, "--")
	return slices.Compact(slices.Sorted(slices.Values(gitcli.SplitFields(output)))), err
}
