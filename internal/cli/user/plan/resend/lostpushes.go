package resend

import (
	"cmp"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/oid"
)

// BuildUpdateQuery returns the query whose revision is missing unless the server's state has update.
func BuildUpdateQuery(update localstate.RefUpdate) api.BranchRevision {
	if update.RemovedTip.IsZero() {
		return api.BranchRevision{Ref: update.Ref, Revision: cmp.Or(update.Submitted, update.NewTip).String(), AfterSequence: update.AfterSequence}
	}
	// The removal itself has the number AfterSequence, if it is kept.
	return api.BranchRevision{Ref: update.Ref, Revision: update.RemovedTip.String(), IsRemoval: true, AfterSequence: max(update.AfterSequence, 1) - 1}
}

// IsLost reports whether the server has lost update. isMissing is its answer to BuildUpdateQuery.
// A number cannot show that a push is kept: the survivor of a recovery may have given it to an uncommitted write.
func IsLost(epochs api.EpochList, update localstate.RefUpdate, isMissing bool) bool {
	// A fast-forward that the branch has again, or has had since, needs nothing.
	isUndone := !update.IsFastForward() && Compare(epochs, update).IsUndone
	return update.IsLost || (!update.IsSettled && (isUndone || isMissing))
}

// AddReflogPushes returns updates with the pushes to branch that only its reflog has, such as those before setup, in the
// order of that reflog. reflog has the newest entry first. The added updates get the time now.
func AddReflogPushes(updates []localstate.RefUpdate, branch string, reflog []history.TrackingUpdate, graph History, now time.Time) []localstate.RefUpdate {
	updates = slices.Clone(updates)
	oldTip, nextIndex := oid.Zero, 0
	for _, entry := range slices.Backward(reflog) {
		update := localstate.RefUpdate{Ref: api.BranchRefPrefix + branch, OldTip: oldTip, HasOldTip: true, NewTip: entry.Tip, Time: now}
		isSamePush := func(other localstate.RefUpdate) bool { return other.Ref == update.Ref && other.NewTip == entry.Tip }
		if offset := slices.IndexFunc(updates[nextIndex:], isSamePush); offset >= 0 {
			nextIndex += offset + 1
		} else if entry.IsPush && entry.Tip != oldTip {
			if graph.FindMergeBase(oldTip, entry.Tip) != oldTip {
				update.RemovedTip = oldTip
			}
			updates, nextIndex = slices.Insert(updates, nextIndex, update), nextIndex+1
		}
		oldTip = entry.Tip
	}
	return updates
}
