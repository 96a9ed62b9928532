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
