// Package resend decides what becomes of a clone's acknowledged pushes after the server has lost state.
// Its functions have no side effects, and rest only on sequence numbers and ancestry.
//
// Invariants:
//  1. Only a fast-forward or the creation of a branch is repeated, with its original commits.
//  2. It is repeated only on the tip that it replaced the first time.
//  3. A forced update, a deletion or a tag is never repeated. The user gets its command.
package resend

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/oid"
)

// History is the commit graph of the clone.
type History interface {
	// FindMergeBase returns zero if the commits are unrelated, or if one is zero or absent from the clone.
	FindMergeBase(left, right oid.ID) oid.ID
}

func isAncestor(history History, ancestor, descendant oid.ID) bool {
	return !ancestor.IsZero() && history.FindMergeBase(ancestor, descendant) == ancestor
}

// haveDiverged reports whether neither of two tips contains the other. If one branch has had both, a forced update has removed one.
func haveDiverged(history History, left, right oid.ID) bool {
	return !isAncestor(history, left, right) && !isAncestor(history, right, left)
}

// Comparison relates one push to the server's list of epochs.
type Comparison struct {
	// IsUndone reports that the push is after its epoch's last kept write, or that a later recovery has rewound its ref.
	IsUndone bool
	// AfterSequence is the number above which a write in the server's state is later than the push. It is 0 if that is unknown.
	AfterSequence uint64
}

// Compare judges update by its number. One without a number counts as older than every write.
func Compare(epochs api.EpochList, update localstate.RefUpdate) Comparison {
	pushed := update.Acknowledgement
	if pushed.Epoch == epochs.Current {
		return Comparison{AfterSequence: pushed.Sequence}
	}
	// An unlisted epoch had branched from an earlier one, and all of its writes are lost.
	comparison := Comparison{IsUndone: pushed.Epoch != 0}
	for _, ended := range epochs.Ended {
		if ended.Epoch < pushed.Epoch {
			comparison.AfterSequence = ended.LastSequence
			continue
		}
		if ended.Epoch == pushed.Epoch {
			comparison = Comparison{IsUndone: pushed.Sequence > ended.LastSequence, AfterSequence: min(pushed.Sequence, ended.LastSequence)}
		}
		comparison.IsUndone = comparison.IsUndone || slices.Contains(ended.RewoundRefs, update.Ref)
	}
	return comparison
}

// IsSuperseded reports whether the clone itself has undone update by one of laterUpdates.
func IsSuperseded(update localstate.RefUpdate, laterUpdates []localstate.RefUpdate, history History) bool {
	return slices.ContainsFunc(laterUpdates, func(later localstate.RefUpdate) bool {
		switch {
		case later.Ref != update.Ref:
			return false
		case update.IsFastForward():
			// A removed tip that the clone never fetched may have had the push.
			isUnknown := !later.RemovedTip.IsZero() && !isAncestor(history, later.RemovedTip, later.RemovedTip)
			return (isUnknown || isAncestor(history, update.NewTip, later.RemovedTip)) && !isAncestor(history, update.NewTip, later.NewTip)
		case update.RemovedTip.IsZero():
			return true
		default:
			return later.NewTip == update.RemovedTip || (update.IsBranch() && isAncestor(history, update.RemovedTip, later.NewTip))
		}
	})
}

// Action is what resend does with one lost fast-forward.
type Action int

// Values of Action.
const (
	// ActionNone means that the branch has the commits again.
	ActionNone Action = iota
	// ActionRepeat pushes the same tip, as a compare-and-swap.
	ActionRepeat
	// ActionKeepLocal publishes nothing.
	ActionKeepLocal
)

// Decide returns the action for update, a lost fast-forward, given its branch's tip on the server, which may be zero.
// hasOnlyOwnCommits reports that the user has committed every missing ancestor of update.NewTip. Without a recorded
// old tip, only that shows that the push did not build on another user's lost push.
func Decide(update localstate.RefUpdate, serverTip oid.ID, hasOnlyOwnCommits bool, history History) Action {
	switch {
	case isAncestor(history, update.NewTip, serverTip):
		return ActionNone
	case !isAncestor(history, update.NewTip, update.NewTip):
		return ActionKeepLocal // The clone never fetched the server's merge.
	case !serverTip.IsZero() && !isAncestor(history, serverTip, update.NewTip):
		return ActionKeepLocal
	case update.HasOldTip && update.OldTip == serverTip, !update.HasOldTip && hasOnlyOwnCommits:
		return ActionRepeat
	default:
		return ActionKeepLocal
	}
}

// AwaitsEarlierPush reports whether only other lost pushes separate serverTip, which may be zero, from the tip that update replaced.
func AwaitsEarlierPush(update localstate.RefUpdate, serverTip oid.ID, history History) bool {
	oldTip := update.OldTip
	if !update.HasOldTip {
		oldTip = update.NewTip
	}
	isBehind := serverTip != oldTip && (serverTip.IsZero() || isAncestor(history, serverTip, oldTip))
	return isBehind && isAncestor(history, oldTip, update.NewTip)
}

// ManualStep is what the user must do about the lost forced updates, deletions and tags of one ref.
type ManualStep int

// Values of ManualStep.
const (
	// StepNone means that they are in effect.
	StepNone ManualStep = iota
	// StepPush is a push that removes nothing.
	StepPush
	// StepReplace is a forced update or a deletion that removes only what the lost ones had removed.
	StepReplace
	// StepReview has no command, because it would also remove newer work.
	StepReview
)

// FindManualStep returns the step that takes a ref from serverTip, which may be
// zero, to the NewTip of the last of updates. Those are lost, and no fast-forwards.
func FindManualStep(updates []localstate.RefUpdate, serverTip oid.ID, history History) ManualStep {
	last := updates[len(updates)-1]
	if serverTip == last.NewTip {
		return StepNone
	}
	if serverTip.IsZero() {
		return StepPush
	}
	hasRemovedCommits, hasOnlyRemovedCommits := !last.IsBranch(), false
	for _, update := range updates {
		base := update.RemovedTip
		if last.IsBranch() && base != serverTip {
			base = history.FindMergeBase(update.RemovedTip, serverTip)
		}
		hasOnlyRemovedCommits = hasOnlyRemovedCommits || base == serverTip
		hasRemovedCommits = hasRemovedCommits || (!base.IsZero() && !isAncestor(history, base, last.NewTip))
	}
	switch {
	case last.IsBranch() && isAncestor(history, serverTip, last.NewTip):
		return StepPush
	case hasOnlyRemovedCommits:
		return StepReplace
	case hasRemovedCommits:
		return StepReview
	default:
		return StepNone
	}
}
