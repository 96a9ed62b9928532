package history

import (
	"context"
	"regexp"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
func FindDroppedCommits(ctx context.Context, repo *gitrepo.Repository, pushedTip oid.ID) (DroppedCommits, error) {
	if pushedTip.IsZero() || pushedTip == repo.SharedBase {
		return DroppedCommits{}, nil
	}
	entries, err := repo.ReadReflog(ctx, "refs/heads/"+repo.Branch)
	if err != nil {
		return DroppedCommits{}, err
	}
	var oldTips, newTips []oid.ID
	var subjects []string
	for index := 1; index < len(entries); index++ {
		entry := entries[index-1]
		subject := entry.Subject
		isMoveBranch := subject == legacyMoveSubjectPrefix+entry.Commit.String()
		if isMoveBranch || (!resetPattern.MatchString(subject) && !rewritePattern.MatchString(subject)) {
			continue
		}
		oldTips, newTips, subjects = append(oldTips, entries[index].Commit), append(newTips, entry.Commit), append(subjects, subject)
	}
	return findDroppedBy(ctx, repo, pushedTip, oldTips, newTips, subjects)
}

// findDroppedBy searches the reflog entries, newest first, that moved the branch from oldTips to newTips.
func findDroppedBy(
	ctx context.Context, repo *gitrepo.Repository, pushedTip oid.ID, oldTips, newTips []oid.ID, subjects []string,
) (DroppedCommits, error) {
	tip, err := findNewestDropped(repo, pushedTip, oldTips)
	if err != nil || tip.IsZero() {
		return DroppedCommits{}, err
	}
	for index, oldTip := range oldTips {
		hadTip, err := repo.Ancestry.IsAncestor(tip, oldTip)
		if err != nil {
			return DroppedCommits{}, err
		}
		if !hadTip {
			continue
		}
		// If the user's command kept tip, a later one of this program dropped it, such as "resend --discard".
		if isKept, err := repo.Ancestry.IsAncestor(tip, newTips[index]); err != nil || isKept {
			return DroppedCommits{}, err
		}
		switch isRepublished, err := isRepublished(ctx, repo, tip, newTips[index], pushedTip); {
		case err != nil:
			return DroppedCommits{}, err
		case isRepublished:
			return findDroppedBy(ctx, repo, pushedTip, oldTips[:index], newTips, subjects)
		}
		return DroppedCommits{Tip: tip, IsReset: resetPattern.MatchString(subjects[index])}, nil
	}
	return DroppedCommits{}, nil
}

// isRepublished reports whether the server's branch has had rewrittenTip without originalTip, and pushedTip has both.
// The rewrite is then complete, and a later push has merged the originals again.
func isRepublished(ctx context.Context, repo *gitrepo.Repository, originalTip, rewrittenTip, pushedTip oid.ID) (bool, error) {
	if hasRewrite, err := repo.Ancestry.IsAncestor(rewrittenTip, pushedTip); err != nil || !hasRewrite || repo.TrackingTip.IsZero() {
		return false, err
	}
	// The branch had the target of a reset before it got originalTip.
	if isRewound, err := repo.Ancestry.IsAncestor(rewrittenTip, originalTip); err != nil || isRewound {
		return false, err
	}
	earlierTips, err := ListEarlierTips(ctx, repo, repo.Branch)
	if err != nil {
		return false, err
	}
	for _, earlierTip := range earlierTips {
		if hasRewrite, err := repo.Ancestry.IsAncestor(rewrittenTip, earlierTip); err != nil || !hasRewrite {
			return false, err
		}
		if hasOriginal, err := repo.Ancestry.IsAncestor(originalTip, earlierTip); err != nil || !hasOriginal {
			return err == nil, err
		}
	}
	return false, nil
}

// findNewestDropped returns the newest ancestor of pushedTip that one of oldTips has and HEAD lacks, or zero.
// "git merge-base" would walk the history back to the oldest of oldTips.
func findNewestDropped(repo *gitrepo.Repository, pushedTip oid.ID, oldTips []oid.ID) (oid.ID, error) {
	if len(oldTips) == 0 {
		return oid.Zero, nil
	}
	absent, err := repo.ListRange(repo.Head, pushedTip)
	if err != nil {
		return oid.Zero, err
	}
	newCommits, err := repo.Ancestry.ListCommits([]oid.ID{pushedTip}, append([]oid.ID{repo.Head}, oldTips...))
	if err != nil {
		return oid.Zero, err
	}
	isNew := sets.FromSlice(newCommits)
	for _, commit := range slices.Backward(absent) {
		if isNew[commit] {
			continue
		}
		// Under clock skew, absent can have ancestors of HEAD.
		if isKept, err := repo.Ancestry.IsAncestor(commit, repo.Head); err != nil || !isKept {
			return commit, err
		}
	}
	return oid.Zero, nil
}

const (
	// MoveSubjectPrefix precedes the new commit in the reflog entry of MoveBranch.
	MoveSubjectPrefix = "causal: moving to "
	// legacyMoveSubjectPrefix is that of earlier releases, which ran "git checkout -B" on the current branch.
	legacyMoveSubjectPrefix = "branch: Reset to "
)
