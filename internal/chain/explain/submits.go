package explain

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// BuildUpdateCommand returns the command that brings in the new work of branch. needsMerge reports that a rebase would lose or repeat a change.
func BuildUpdateCommand(branch string, needsMerge bool) advice.Script {
	if needsMerge {
		return advice.Run("git causal merge", branch)
	}
	return advice.Run("git pull --rebase origin", branch)
}

// RefuseSubmitMerge refuses a submit that cannot be merged into branch for another cause than an overlap.
func RefuseSubmitMerge(cause error, branch string, updateCommand advice.Script) *api.Refusal {
	return advice.Refuse(api.CodeRefMoved, fmt.Sprintf("The submit cannot be merged into %s: %v.", branch, cause),
		advice.NewRemedy("Bring in the new work, then submit again", updateCommand))
}

// RefuseUnconfirmedCommit refuses a submit at a replica without a majority, whose tip has revision through another user's push.
func RefuseUnconfirmedCommit(revision, branch string) error {
	return api.Refusef(api.CodeNoQuorum, "This office's branch %s has commit %s only through another user's provisional push. "+
		"The replica cannot reach a majority, so it cannot tell whether that push will land.\n"+
		"Your commits are kept. Submit them again once the replica has reconnected.", FormatName(branch), revision)
}

// RefuseUnauthorizedCommit refuses a push that would land revision, a commit of diverged or its copy. The pusher's own commits follow baseRevision.
func RefuseUnauthorizedCommit(diverged api.DivergedRef, revision, branch, baseRevision string, omittedAncestors []string) error {
	refusal := advice.Refuse(api.CodeForbidden,
		fmt.Sprintf("This push includes commit %.12s, which %s "+unauthorizedCauseSuffix, revision, diverged.Author),
		"To allow it, an admin deletes "+diverged.Ref+".",
		advice.NewRemedy("To omit it, run this and submit again",
			advice.Run("git fetch origin", branch), advice.Run("git rebase --onto", "origin/"+branch, fmt.Sprintf("%.12s", baseRevision))))
	if len(omittedAncestors) > 0 {
		advice.Append(refusal, "That also omits these earlier commits. Restore yours with git cherry-pick: "+FormatList(omittedAncestors))
	}
	return refusal
}
