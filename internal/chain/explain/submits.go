package explain

import (
	"fmt"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
)

// FormatUpdateCommand returns the command that brings in the new work of branch. needsMerge reports that a rebase would lose or repeat a change.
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

// RefuseSubmitMerge refuses a submit that cannot be merged into branch for another cause than an overlap.
func RefuseSubmitMerge(cause error, branch, updateCommand string) *api.Refusal {
	return api.Refusef(api.CodeRefMoved, "The submit cannot be merged into %s: %v.\nBring in the new work, then submit again:  %s",
		branch, cause, updateCommand)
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
