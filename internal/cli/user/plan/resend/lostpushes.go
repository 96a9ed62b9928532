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

// MissingTip is a former tip of Branch that a majority lacks.
type MissingTip struct {
	Branch        string
	Commit        oid.ID
	IsProvisional bool
	// ForeignCommits are its missing ancestors that are not the user's.
	ForeignCommits []oid.ID
}

// ListCandidates returns the pushes that resend may repeat, in order: the lost fast-forwards of recorded, and then a push
// of each of tips that is provisional or, with includesOthers, of any.
func ListCandidates(recorded []localstate.RefUpdate, tips []MissingTip, includesOthers bool) []localstate.RefUpdate {
	updates := slices.DeleteFunc(slices.Clone(recorded), func(update localstate.RefUpdate) bool { return !update.IsLost || !update.IsFastForward() })
	for _, tip := range tips {
		// Of two tips of one branch, a forced update has removed one, and no record says which.
		isOnlyTip := !slices.ContainsFunc(tips, func(other MissingTip) bool { return other.Branch == tip.Branch && other.Commit != tip.Commit })
		if isOnlyTip && (tip.IsProvisional || includesOthers) {
			updates = append(updates, localstate.RefUpdate{Ref: api.BranchRefPrefix + tip.Branch, NewTip: tip.Commit})
		}
	}
	return updates
}

// PlanRepetition is Decide for one of ListCandidates. mayBeRemoved reports that update is kept local only because
// one of tips shows that its branch has also had a tip without it.
func PlanRepetition(
	update localstate.RefUpdate, serverTip oid.ID, tips []MissingTip, includesOthers bool, graph History,
) (action Action, mayBeRemoved bool) {
	tips = slices.DeleteFunc(slices.Clone(tips), func(tip MissingTip) bool { return tip.Branch != update.GetBranch() })
	isPublished := func(commit oid.ID) bool {
		return isAncestor(graph, commit, update.NewTip) && !isAncestor(graph, commit, serverTip)
	}
	hasOnlyOwnCommits := includesOthers || update.HasOldTip ||
		!slices.ContainsFunc(tips, func(tip MissingTip) bool { return slices.ContainsFunc(tip.ForeignCommits, isPublished) })
	action = Decide(update, serverTip, hasOnlyOwnCommits, graph)
	if action == ActionRepeat && slices.ContainsFunc(tips, func(tip MissingTip) bool { return haveDiverged(graph, tip.Commit, update.NewTip) }) {
		return ActionKeepLocal, true
	}
	return action, false
}
