package repo

import (
	"iter"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// collectTips returns the newest tip of each branch in entries.
func collectTips(entries []*pushjournal.Entry) map[string]oid.ID {
	tips := map[string]oid.ID{}
	for _, entry := range entries {
		for _, update := range entry.Updates {
			tips[string(update.Ref)] = update.NewTip
		}
	}
	return tips
}

// iterateUpdates yields the updates of refName in entries, in order, each with its entry.
func iterateUpdates(entries []*pushjournal.Entry, refName string) iter.Seq2[*pushjournal.Entry, pushjournal.Update] {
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
func (h *history) findServableTip(refName string) (oid.ID, error) {
	committed, _ := h.keys.Ref(refName).Get(h.view)
	if isReceived, err := h.localObjects.HasReceivedObject(h.ctx, h.request.Repository, committed.Tip); isReceived || err != nil {
		return committed.Tip, err
	}
	refs, err := h.localObjects.ListLocalRefs(h.ctx, h.request.Repository)
	if err != nil {
		return oid.Zero, err
	}
	servable, _ := refs.Get(refName)
	return servable.ID, nil
}

// findOfficeTips returns a branch's servable tip, and the tip that a fetch gets while the replica has no
// majority: provisionalTip, unless that is oid.Zero or already in the newest tip with complete LFS objects.
func (h *history) findOfficeTips(refName string, provisionalTip oid.ID) (committedTip, visibleTip oid.ID, err error) {
	if committedTip, err = h.findServableTip(refName); err != nil || committedTip.IsZero() {
		return committedTip, provisionalTip, err
	}
	completeTip, err := h.localObjects.ServeCompleteTip(h.ctx, h.request.Repository, refName, committedTip)
	if err != nil || provisionalTip.IsZero() {
		return committedTip, completeTip, err
	}
	if isCommitted, err := h.IsAncestor(provisionalTip, completeTip); isCommitted || err != nil {
		return committedTip, completeTip, err
	}
	return committedTip, provisionalTip, nil
}

// findBaseTips returns, by ref name, the checked commits that the chain rule takes for the tips of the
// trunks and of the branches in commands. A branch's is where its new tip leaves it: an interrupted replay
// may have brought in the commits of other offices, which the next replay will merge.
func (h *history) findBaseTips(commands []gitproto.Command, plans *provisionalPlans) (tips map[string]oid.ID, err error) {
	tips = map[string]oid.ID{}
	for scope := range h.keys.Scopes().Scan(h.view) {
		if tips[scope.Trunk], err = h.findServableTip(scope.Trunk); err != nil {
			return nil, err
		}
	}
	for _, command := range commands {
		tip, err := h.findServableTip(command.Ref)
		if err != nil {
			return nil, err
		}
		if planned, isPlanned := plans.getBranch(state.GetBranchName(command.Ref)); isPlanned {
			tip = planned.Tip
		}
		if tip.IsZero() {
			continue
		}
		bases, err := h.git.FindMergeBases(tip, command.New)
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
	return len(s.listServableEntries(repository)) > 0
}
