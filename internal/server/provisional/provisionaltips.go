package provisional

import (
	"cmp"
	"iter"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// CollectTips returns the newest tip of each branch in entries.
func CollectTips(entries []*pushjournal.Entry) map[string]oid.ID {
	tips := map[string]oid.ID{}
	for _, entry := range entries {
		for _, update := range entry.Updates {
			tips[string(update.Ref)] = update.NewTip
		}
	}
	return tips
}

// IterateUpdates yields the updates of RefName in entries, in order, each with its entry.
func IterateUpdates(entries []*pushjournal.Entry, refName string) iter.Seq2[*pushjournal.Entry, pushjournal.Update] {
	return func(yield func(*pushjournal.Entry, pushjournal.Update) bool) {
		for _, entry := range entries {
			for _, update := range entry.Updates {
				if string(update.Ref) == refName && !yield(entry, update) {
					return
				}
			}
		}
	}
}

// findServableTip returns a ref's committed tip, or an earlier one if the
// replica was cut off before it had the objects. It contacts no peer.
func findServableTip(objects *evaluation.History, refName string) (oid.ID, error) {
	committed, _ := objects.Keys.Ref(refName).Get(objects.View)
	if isReceived, err := objects.LocalObjects.HasReceivedObject(objects.Context, objects.Request.Repository, committed.Tip); isReceived || err != nil {
		return committed.Tip, err
	}
	refs, err := objects.LocalObjects.ListLocalRefs(objects.Context, objects.Request.Repository)
	if err != nil {
		return oid.Zero, err
	}
	servable, _ := refs.Get(refName)
	return servable.ID, nil
}

// FindOfficeTips returns a branch's servable tip, and the tip that a fetch gets while the replica has no
// majority: provisionalTip, unless that is oid.Zero or already in the newest tip with complete LFS objects.
func FindOfficeTips(objects *evaluation.History, refName string, provisionalTip oid.ID) (committedTip, visibleTip oid.ID, err error) {
	if committedTip, err = findServableTip(objects, refName); err != nil || committedTip.IsZero() {
		return committedTip, provisionalTip, err
	}
	completeTip, err := objects.LocalObjects.ServeCompleteTip(objects.Context, objects.Request.Repository, refName, committedTip)
	if err != nil || provisionalTip.IsZero() {
		return committedTip, completeTip, err
	}
	if isCommitted, err := objects.IsAncestor(provisionalTip, completeTip); isCommitted || err != nil {
		return committedTip, completeTip, err
	}
	return committedTip, provisionalTip, nil
}

// IsHiddenByProvisionalTip reports whether fetches get provisionalTip instead of committedTip, and so lack commit, which has
// landed there. An interrupted replay leaves that state, in which the replica cannot acknowledge commit.
func IsHiddenByProvisionalTip(objects *evaluation.History, commit, committedTip, provisionalTip oid.ID) (bool, error) {
	if provisionalTip.IsZero() {
		return false, nil
	}
	isReplayed, replayError := objects.IsAncestor(provisionalTip, committedTip)
	isServed, err := objects.IsAncestor(commit, provisionalTip)
	return !isReplayed && !isServed, cmp.Or(replayError, err)
}

// findBaseTips returns, by ref name, the checked commits that the chain rule takes for the tips of the
// trunks and of the branches in commands. A branch's is where its new tip leaves it: an interrupted replay
// may have brought in the commits of other offices, which the next replay will merge.
func findBaseTips(objects *evaluation.History, commands []gitproto.Command, plans *provisionalPlans) (tips map[string]oid.ID, err error) {
	tips = map[string]oid.ID{}
	for scope := range objects.Keys.Scopes().Scan(objects.View) {
		if tips[scope.Trunk], err = findServableTip(objects, scope.Trunk); err != nil {
			return nil, err
		}
	}
	for _, command := range commands {
		tip, err := findServableTip(objects, command.Ref)
		if err != nil {
			return nil, err
		}
		if planned, isPlanned := plans.getBranch(state.GetBranchName(command.Ref)); isPlanned {
			tip = planned.Tip
		}
		if tip.IsZero() {
			continue
		}
		bases, err := objects.Git.FindMergeBases(tip, command.New)
		if err != nil {
			return nil, err
		}
		if len(bases) > 0 {
			tips[command.Ref] = bases[0]
		}
	}
	return tips, nil
}

// HasProvisionalTips reports whether this replica serves pushes to repository that it has not replayed yet.
func (s *Service) HasProvisionalTips(repository string) bool {
	return len(s.ListServableEntries(repository)) > 0
}
