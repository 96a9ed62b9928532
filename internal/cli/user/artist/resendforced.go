package artist

import (
	"context"
	"fmt"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// replacement is a lost forced update that removed base..oldTip and added other commits.
// One push does both, so that a refusal leaves the branch unchanged.
type replacement struct {
	base, oldTip oid.ID
	removed      []workcopy.CommitSummary
}

// findRemovedRange returns the commits of tip that update had removed, as base..newest. They are equal if there are none.
func findRemovedRange(ctx context.Context, workingCopy *workcopy.Copy, update lockview.RefUpdate, tip oid.ID) (base, newest oid.ID, err error) {
	if tip.IsZero() || !workingCopy.HasObject(ctx, update.RemovedTip) {
		return base, newest, nil
	}
	if newest, err = workingCopy.FindMergeBase(ctx, tip, update.RemovedTip); err == nil && !newest.IsZero() {
		base, err = workingCopy.FindMergeBase(ctx, newest, update.NewTip)
	}
	return base, newest, err
}

// repeatForcedUpdate takes the commits that update removed off branch again, or reports why they stay.
// If update added commits, it is deferred in r.replacements until those are sent.
func (r *resender) repeatForcedUpdate(ctx context.Context, branch api.Branch, update lockview.RefUpdate) error {
	if r.replacements[update.Ref] != nil {
		return nil
	}
	tip, err := r.fetchBranch(ctx, branch)
	if err != nil {
		return err
	}
	base, newest, err := findRemovedRange(ctx, r.workingCopy, update, tip)
	if err != nil || base == newest {
		return err
	}
	reason := "later commits build on them"
	var removed []workcopy.CommitSummary
	if newest == tip && !base.IsZero() {
		if removed, err = r.summarizeRange(ctx, base, tip); err == nil {
			reason, err = r.explainUnsafeRemoval(ctx, update, base, removed)
		}
	}
	switch {
	case err != nil:
	case reason != "":
		advice := "Revert them if they are still not needed."
		// A command with any other tip could publish an edit that the user has rescued since.
		if newest == tip && update.NewTip == base {
			advice = "If they are still not needed:  " + shellescape.QuoteCommand([]string{
				"git", "push", "--force-with-lease=" + update.Ref + ":" + tip.String(), r.workingCopy.Remote, update.NewTip.String() + ":" + update.Ref,
			})
		}
		r.addRemaining("%s has commits again that your forced push had removed, up to %.12s. They stay, because %s. %s",
			explain.FormatName(branch.Name), newest, reason, advice)
	case update.NewTip == base:
		err = r.replaceTip(ctx, branch.Name, tip, base)
	default:
		r.replacements[update.Ref] = &replacement{base: base, oldTip: tip, removed: removed}
	}
	return err
}

// explainUnsafeRemoval returns why removed, the commits above base, must stay on the branch of update, or "".
func (r *resender) explainUnsafeRemoval(
	ctx context.Context, update lockview.RefUpdate, base oid.ID, removed []workcopy.CommitSummary,
) (string, error) {
	if update.MayBeUndone {
		return "someone may have pushed them again since", nil
	}
	if update.NewTip != base && !r.hasUnsentWork[update.Ref] {
		return "the commits that replaced them were not sent", nil
	}
	ownEmail, err := r.workingCopy.GetCommitterEmail(ctx)
	if err != nil {
		return "", err
	}
	work := missingWork{
		KeptRef: workcopy.KeptRef{Commit: removed[0].ID},
		commits: removed,
		isOwn:   func(commit workcopy.CommitSummary) bool { return commit.CommitterEmail == ownEmail },
	}
	if err := work.classifyCommits(ctx, r.workingCopy, update.NewTip); err != nil || len(work.foreign) == 0 {
		return "", err
	}
	return formatAuthors(work.foreign) + " may have pushed theirs again since", nil
}

// replaceTip forces branch from oldTip to newTip, with a lease.
func (r *resender) replaceTip(ctx context.Context, branch string, oldTip, newTip oid.ID) error {
	ref := api.BranchRefPrefix + branch
	if _, err := r.push(ctx, workcopy.PushRequest{Commit: newTip, Ref: ref, ReplacedTip: oldTip}); err != nil {
		return err
	}
	delete(r.replacements, ref)
	r.result.Repeated = append(r.result.Repeated,
		fmt.Sprintf("Repeated your forced push to %s, which removes the commits up to %.12s.", explain.FormatName(branch), oldTip))
	return r.workingCopy.WriteTrackingRef(ctx, branch, newTip)
}

// isReplacedBy reports whether commit has the commits that pending keeps, and lacks its old tip. pending may be nil.
func (r *resender) isReplacedBy(ctx context.Context, pending *replacement, commit oid.ID) (bool, error) {
	if pending == nil {
		return false, nil
	}
	base, err := r.workingCopy.FindMergeBase(ctx, pending.oldTip, commit)
	return base == pending.base, err
}

// rewindIfLocksRequire moves branch to pending.base if only the removed commits prevent the locks that commit
// needs: a branch that has a retracted version of a file cannot lock it.
func (r *resender) rewindIfLocksRequire(ctx context.Context, branch api.Branch, pending *replacement, commit oid.ID) (isRewound bool, _ error) {
	changedPaths, err := r.workingCopy.ListPathsChangedByUnpushed(ctx, commit)
	if err != nil {
		return false, err
	}
	statuses, _, err := r.checkFiles(ctx, branch, pending.base.String(), changedPaths)
	if err != nil {
		return false, err
	}
	isRequired := false
	for _, status := range statuses {
		if (status.IsBaseBehind && status.IsBranchBehind) || (status.Lock != nil && !r.isOwnLock(status.Lock)) {
			return false, nil
		}
		isRequired = isRequired || (status.IsBranchBehind && status.Lock == nil)
	}
	if !isRequired {
		return false, nil
	}
	if err := r.uploadObjects(ctx, commit); err != nil {
		return false, err
	}
	return true, r.replaceTip(ctx, branch.Name, pending.oldTip, pending.base)
}

// countAtomicCommits returns the length of the shortest prefix of line that has each amended or
// rebased commit whose original the next push to branch removes.
func (r *resender) countAtomicCommits(ctx context.Context, branch string, line []oid.ID) (int, error) {
	pending := r.replacements[api.BranchRefPrefix+branch]
	if pending == nil {
		return 0, nil
	}
	added, err := r.summarizeRange(ctx, pending.base, line[len(line)-1])
	commitCount := 0
	for _, commit := range added {
		if slices.ContainsFunc(pending.removed, func(original workcopy.CommitSummary) bool { return original.CopyKey == commit.CopyKey }) {
			commitCount = max(commitCount, slices.Index(line, commit.ID)+1)
		}
	}
	return commitCount, err
}
