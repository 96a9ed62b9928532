package pushcheck

import (
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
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
func (e *Evaluation) checkDeletion(branch chain.BranchPlan) error {
	if !branch.IsTrunk || e.Push.IsAdmin || IsRescueBranchOf(e.Push.Pusher, branch.Branch) {
		return nil
	}
	return chain.NewRefusal(chain.Violation{Cause: chain.CauseDeletedTrunk, Branch: branch.Branch, Scope: branch.Scope})
}
