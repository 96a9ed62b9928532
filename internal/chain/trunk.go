package chain

import "strings"

// RescuePrefix starts the names of rescue branches. The owner's name and a slash follow it.
const RescuePrefix = "rescue/"

// isOwnRescueBranch reports whether branch holds the pusher's rescued edits.
func (e *evaluation) isOwnRescueBranch(branch string) bool {
	return strings.HasPrefix(branch, RescuePrefix+e.push.Pusher+"/")
}

// checkDeletion refuses to delete a trunk, unless the pusher is an admin or owns it as a rescue branch.
func (e *evaluation) checkDeletion(branch BranchPlan) error {
	if !branch.IsTrunk || e.push.IsAdmin || e.isOwnRescueBranch(branch.Branch) {
		return nil
	}
	return newRefusal(Violation{Cause: CauseDeletedTrunk, Branch: branch.Branch, Scope: branch.Scope})
}
