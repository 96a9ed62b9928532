package explain

import (
	"fmt"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
)

// FormatUpdateCommand never returns a merge by stock Git, whose merge base lacks the commits that landed as copies.
// needsMerge reports that a rebase would copy accepted commits or drop a merge.
func FormatUpdateCommand(branch string, needsMerge bool) string {
	if needsMerge {
		return "git causal merge " + shellescape.Quote(branch)
	}
	return "git pull --rebase origin " + shellescape.Quote(branch)
}

// FormatRebaseCommand returns the command that rebases every commit after baseRevision onto branch.
func FormatRebaseCommand(branch, baseRevision string) string {
	return fmt.Sprintf("git fetch origin %s && git rebase --onto %s %.12s",
		shellescape.Quote(branch), shellescape.Quote("origin/"+branch), baseRevision)
}

// RefuseRebuild refuses a submit that cannot be rebuilt on branch for another cause than an overlap.
func RefuseRebuild(cause error, branch, updateCommand string) *api.Refusal {
	return api.Refusef(api.CodeRefMoved, "The submit cannot be rebuilt on %s: %v.\nBring in the new work, then submit again:  %s",
		branch, cause, updateCommand)
}

// RefuseAmendedSubmit refuses commits that amend submitted ones, the last of which
// is submittedRevision. path is a file that also changed on branch, or "" if there is none.
func RefuseAmendedSubmit(path, branch, submittedRevision string) *api.Refusal {
	return newAmendRefusal(path, branch, "Add your result as a new commit, then submit again:  "+FormatFollowUpCommand(submittedRevision))
}

// RefuseAmendedOrSquashedSubmit is RefuseAmendedSubmit if the descendants of submittedRevision up to lastRevision have landed
// too, and the submit lacks their versions of differentPaths. Only the user knows whether those changes are to stay.
func RefuseAmendedOrSquashedSubmit(path, branch, submittedRevision, lastRevision string, differentPaths []string) *api.Refusal {
	files := FormatName(differentPaths[0])
	if len(differentPaths) > 1 {
		files += fmt.Sprintf(" and %d more", len(differentPaths)-1)
	}
	return newAmendRefusal(path, branch,
		fmt.Sprintf("It also has your later commits, up to %.12s. Your result differs from them in %s.", lastRevision, files),
		"If the later commits stay as they are, add your result as a new commit, then submit again:  "+FormatFollowUpCommand(submittedRevision),
		"If you squashed or dropped them, this also undoes their changes that your result lacks:  "+FormatFollowUpCommand(lastRevision))
}

func newAmendRefusal(path, branch string, advice ...string) *api.Refusal {
	summary := fmt.Sprintf("Branch %s already has the commit that you amended.", branch)
	if path != "" {
		summary = fmt.Sprintf("%s also changed on branch %s, which already has the commit that you amended.", FormatName(path), branch)
	}
	return newFileRefusal(api.CodeRefMoved, path, branch, nil, slices.Concat([]string{summary}, advice,
		[]string{"Or keep the changes of both versions, then submit again:  " + FormatUpdateCommand(branch, true)})...)
}

// RefuseAmendedReplay is the cause of a provisional push that diverges, because its commit pushedRevision and landedRevision
// are versions of one commit. isPushedNewer reports that pushedRevision is the amend.
func RefuseAmendedReplay(pushedRevision, landedRevision string, isPushedNewer bool) error {
	advice := supersededCauseSuffix
	if isPushedNewer {
		advice = "It is the older one, so after a merge, undo what your amend removed in a new commit."
	}
	return api.Refusef(api.CodeRefMoved, "The branch has %.12s, another version of commit %.12s. %s", landedRevision, pushedRevision, advice)
}

// FormatFollowUpCommand returns the command that commits the tree of HEAD as a child of revision.
// "git commit" would add the user's staged changes to it.
func FormatFollowUpCommand(revision string) string {
	return fmt.Sprintf(`git reset --soft "$(git commit-tree -p %.12s -m "Describe the change" HEAD:)"`, revision)
}

// RefuseUnconfirmedChange is RefuseOverlap at a replica without a majority, whose tip has the submitted version of path.
// It advises no pull: that would drop the user's change, although the majority may lack the equal one.
func RefuseUnconfirmedChange(path, branch string) *api.Refusal {
	return newFileRefusal(api.CodeRefMoved, path, branch, nil,
		fmt.Sprintf("This office's branch %s already has the same change to %s. "+
			"The replica cannot reach a majority, so it cannot tell whether that change will stay.", branch, FormatName(path)),
		"Your commits are kept. Submit them again once the replica has reconnected.")
}

// RefuseUnconfirmedCommit refuses a submit at a replica without a majority, whose tip has revision through another user's push.
func RefuseUnconfirmedCommit(revision, branch string) error {
	return api.Refusef(api.CodeNoQuorum, "This office's branch %s has commit %s only through another user's provisional push. "+
		"The replica cannot reach a majority, so it cannot tell whether that push will land.\n"+
		"Your commits are kept. Submit them again once the replica has reconnected.", FormatName(branch), revision)
}

// RefuseUnauthorizedCommit refuses a push that would land revision, a commit of diverged or its copy. The pusher's own commits follow baseRevision.
func RefuseUnauthorizedCommit(diverged api.DivergedRef, revision, branch, baseRevision string, omittedAncestors []string) error {
	warning := ""
	if len(omittedAncestors) > 0 {
		warning = "\nThat also omits these earlier commits. Restore yours with git cherry-pick: " + FormatList(omittedAncestors)
	}
	return api.Refusef(api.CodeForbidden, "This push includes commit %.12s, which %s "+unauthorizedCauseSuffix+"\n"+
		"To allow it, an admin deletes %s.\nTo omit it, run this and submit again:  %s%s",
		revision, diverged.Author, diverged.Ref, FormatRebaseCommand(branch, baseRevision), warning)
}

// RefuseLostRevert refuses a push whose commit mergeRevision brings back a submitted change to path that was undone.
// isConflict reports that the other side built on that change, and isPushed that a branch has the original commit.
func RefuseLostRevert(path, branch, mergeRevision string, isConflict, isPushed bool) *api.Refusal {
	advice := "Correct the merge, then push again:  git causal merge"
	if isPushed {
		advice = "To undo that change, edit or delete the file, commit, and push again."
	}
	if isConflict {
		advice = "The other side edited that change further or moved its file. To undo it all the same, edit or delete the file, commit, and push again."
	}
	return newFileRefusal(api.CodeConflict, path, branch, nil,
		fmt.Sprintf("Merge %.12s brings back a change to %s that was undone, because Git did not know that your earlier submit had landed.",
			mergeRevision, FormatName(path)),
		advice,
		"Or bring the change back on purpose:  "+OverwriteCommand)
}
