package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// maxCheckedResetCount bounds the processes that applyCommitResets starts.
const maxCheckedResetCount = 4

// applyCommitResets returns origin, unless a reset to a commit id or a tag has since moved branch to other pushed history.
// entries are those of branch, and the last one is the creation that origin describes.
func (c *Copy) applyCommitResets(ctx context.Context, branch string, origin BranchOrigin, entries []reflogEntry) (BranchOrigin, error) {
	checkedCount := 0
	for index, entry := range entries[:len(entries)-1] {
		match := startPointPattern.FindStringSubmatch(entry.subject)
		if match == nil || slices.Contains([]string{"", "@", "HEAD", branch}, revisionSuffixPattern.ReplaceAllString(match[2], "")) {
			continue
		}
		if checkedCount++; checkedCount > maxCheckedResetCount || hasTipBeforeResets(entries, entry.commit) {
			break
		}
		isKept, err := c.isForkPointOn(ctx, entry.commit, entries[index+1].commit.String(), c.GetTrackingRef(branch))
		if err == nil && !isKept {
			isKept, err = c.isLegacyMove(ctx, entry, origin.StartCommit)
		}
		if err != nil {
			return origin, err
		}
		if isKept {
			continue
		}
		parent := revisionSuffixPattern.ReplaceAllString(origin.Parent, "")
		isOnParent, err := c.isForkPointOn(ctx, entry.commit,
			origin.StartCommit.String(), c.GetTrackingRef(c.GetUpstream(branch)), c.GetTrackingRef(parent), "refs/heads/"+parent)
		if err != nil || isOnParent {
			return origin, err
		}
		return BranchOrigin{Parent: c.TrimBranchPrefix(match[2]), StartCommit: entry.commit, IsReset: true}, nil
	}
	return origin, nil
}

// hasTipBeforeResets reports whether one of entries has tip, and follows no reset. The last entry is the creation.
func hasTipBeforeResets(entries []reflogEntry, tip oid.ID) bool {
	for _, entry := range slices.Backward(entries[:len(entries)-1]) {
		if startPointPattern.MatchString(entry.subject) {
			return false
		}
		if entry.commit == tip {
			return true
		}
	}
	return false
}

// isForkPointOn reports whether one of revisions, which need not exist, has the fork point of target.
func (c *Copy) isForkPointOn(ctx context.Context, target oid.ID, revisions ...string) (bool, error) {
	input := "^" + strings.Join(revisions, "\n^") + "\n"
	gained, err := readIDs(ctx, c.Git.WithInput(input), "rev-list", "--ignore-missing", "--first-parent", target.String(), "--stdin")
	if err != nil || len(gained) == 0 {
		return true, err
	}
	forkPoint, err := c.FindForkPoint(ctx, target)
	return !slices.Contains(gained, forkPoint), err
}

// isLegacyMove reports whether entry may be from MoveBranch of an earlier release: the branch was checked out, and kept startCommit.
func (c *Copy) isLegacyMove(ctx context.Context, entry reflogEntry, startCommit oid.ID) (bool, error) {
	if entry.subject != legacyMoveSubjectPrefix+entry.commit.String() {
		return false, nil
	}
	worktrees, err := c.listWorktrees(ctx)
	for _, other := range worktrees {
		// Git also lists a bare repository, and a directory that is no longer a worktree.
		entries, _ := readReflogEntries(ctx, gitcli.Runner{Directory: other.directory}, "HEAD")
		if slices.ContainsFunc(entries, func(headEntry reflogEntry) bool { return headEntry.subject == entry.subject }) {
			return c.IsAncestor(ctx, startCommit, entry.commit)
		}
	}
	return false, err
}
