package chain

import (
	"slices"
	"strings"
)

// The name of a rescue branch is one of these prefixes, its owner's name, a slash and any name.
const (
	RescuePrefix = "rescue/"
	// ReservedRescuePrefix serves if another ref clashes with a name below RescuePrefix. No other ref can take it.
	ReservedRescuePrefix = "causal-rescue/"
)

// IsRescueBranch reports whether branch has a prefix of rescue branches.
func IsRescueBranch(branch string) bool {
	return strings.HasPrefix(branch, RescuePrefix) || strings.HasPrefix(branch, ReservedRescuePrefix)
}

// ListRescuePrefixes returns the starts of the names of user's rescue branches, the preferred one first.
func ListRescuePrefixes(user string) []string {
	// A ref cannot have these, and no login has "+".
	if strings.Contains(user, "..") || strings.HasSuffix(user, ".lock") {
		user = strings.ReplaceAll(user, ".", "+")
	}
	return []string{RescuePrefix + user + "/", ReservedRescuePrefix + user + "/"}
}

// IsRescueBranchOf reports whether branch holds the rescued edits of user.
func IsRescueBranchOf(user, branch string) bool {
	return slices.ContainsFunc(ListRescuePrefixes(user), func(prefix string) bool { return strings.HasPrefix(branch, prefix) })
}

// checkDeletion refuses to delete a trunk, unless the pusher is an admin or owns it as a rescue branch.
func (e *evaluation) checkDeletion(branch BranchPlan) error {
	if !branch.IsTrunk || e.push.IsAdmin || IsRescueBranchOf(e.push.Pusher, branch.Branch) {
		return nil
	}
	return newRefusal(Violation{Cause: CauseDeletedTrunk, Branch: branch.Branch, Scope: branch.Scope})
}
