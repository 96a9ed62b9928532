package workcopy

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// These match the reflog subjects of the Git commands that can take commits off a branch.
var (
	resetPattern   = regexp.MustCompile(`^(reset: |branch: Reset )`)
	rewritePattern = regexp.MustCompile(`^(commit \(amend\)|(rebase|pull).* \(finish\)|filter-branch): `)
)

// DroppedCommits are pushed commits that the current branch had according to its reflog, and that HEAD lacks.
type DroppedCommits struct {
	// Tip is the newest of them, or zero if there are none.
	Tip oid.ID
	// IsReset reports that a reset dropped them, as opposed to a command that makes copies, such as a rebase.
	IsReset bool
}

// FindDroppedCommits searches the ancestors of pushedTip. It starts no process if that is zero or SharedBase.
func (c *Copy) FindDroppedCommits(ctx context.Context, pushedTip oid.ID) (DroppedCommits, error) {
	if pushedTip.IsZero() || pushedTip == c.SharedBase {
		return DroppedCommits{}, nil
	}
	entries, err := readReflogEntries(ctx, c.Git, "refs/heads/"+c.Branch)
	if err != nil {
		return DroppedCommits{}, err
	}
	var oldTips, newTips []oid.ID
	var subjects []string
	for index := 1; index < len(entries); index++ {
		entry := entries[index-1]
		subject := entry.subject
		isMoveBranch := subject == legacyMoveSubjectPrefix+entry.commit.String()
		if isMoveBranch || (!resetPattern.MatchString(subject) && !rewritePattern.MatchString(subject)) {
			continue
		}
		oldTips, newTips, subjects = append(oldTips, entries[index].commit), append(newTips, entry.commit), append(subjects, subject)
	}
	tip, err := c.findNewestDropped(ctx, pushedTip, oldTips)
	if err != nil || tip.IsZero() {
		return DroppedCommits{}, err
	}
	for index, oldTip := range oldTips {
		hadTip, err := c.IsAncestor(ctx, tip, oldTip)
		if err != nil {
			return DroppedCommits{}, err
		}
		if !hadTip {
			continue
		}
		// If the user's command kept tip, a later one of this program dropped it, such as "resend --discard".
		if isKept, err := c.IsAncestor(ctx, tip, newTips[index]); err != nil || isKept {
			return DroppedCommits{}, err
		}
		return DroppedCommits{Tip: tip, IsReset: resetPattern.MatchString(subjects[index])}, nil
	}
	return DroppedCommits{}, nil
}

// findNewestDropped returns the newest ancestor of pushedTip that one of oldTips has and HEAD lacks, or zero.
// "git merge-base" would walk the history back to the oldest of oldTips.
func (c *Copy) findNewestDropped(ctx context.Context, pushedTip oid.ID, oldTips []oid.ID) (oid.ID, error) {
	if len(oldTips) == 0 {
		return oid.Zero, nil
	}
	revisionRange := c.Head.String() + ".." + pushedTip.String()
	absent, err := c.listCommits(ctx, revisionRange)
	if err != nil {
		return oid.Zero, err
	}
	var exclusions strings.Builder
	for _, oldTip := range oldTips {
		exclusions.WriteString("^" + oldTip.String() + "\n")
	}
	newCommits, err := readIDs(ctx, c.Git.WithInput(exclusions.String()), "rev-list", revisionRange, "--stdin")
	if err != nil {
		return oid.Zero, err
	}
	isNew := make(map[oid.ID]bool, len(newCommits))
	for _, commit := range newCommits {
		isNew[commit] = true
	}
	for _, commit := range slices.Backward(absent) {
		if isNew[commit] {
			continue
		}
		// Under clock skew, absent can have ancestors of HEAD.
		if isKept, err := c.IsAncestor(ctx, commit, c.Head); err != nil || !isKept {
			return commit, err
		}
	}
	return oid.Zero, nil
}
