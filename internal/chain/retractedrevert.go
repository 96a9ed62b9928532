package chain

import "causal.example/causal/internal/git/oid"

// ListRetractedReverts returns the Reuses that the caller must store with updates, the result of a retract.
//
// A void link can have the content of a live link below the new head, which the trunk lacks. A branch at that void link
// then lands without a change of the file, and leaves the trunk below a commit in its history. No diff shows that, so
// the short merge check always examines such a file. The Commit of each Reuse is oid.Zero, which stands for all commits.
func (r Rules) ListRetractedReverts(updates []FileUpdate) (reuses []Reuse, _ error) {
	e := newEvaluation(r, Push{})
	for _, update := range updates {
		isRevert, err := containsMatch(update.Links, func(link Link) (bool, error) {
			if !link.IsRepeated {
				return false, nil
			}
			return e.revertsUnlandedLink(update, link)
		})
		if err != nil {
			return nil, err
		}
		if isRevert {
			reuses = append(reuses, Reuse{update.File, oid.Zero})
		}
	}
	return reuses, nil
}

// revertsUnlandedLink reports whether the trunk is at, or can reach, a link below the head of update with the content of void.
func (e *evaluation) revertsUnlandedLink(update FileUpdate, void Link) (bool, error) {
	scope, _, err := e.getScope(update.File.Scope)
	if err != nil {
		return false, err
	}
	chain, err := e.getChain(scope, update.File.Key)
	if err != nil {
		return false, err
	}
	trunkPosition, err := chain.getCommitPosition(scope.TrunkTip)
	if err != nil {
		return false, err
	}
	index, err := chain.findLinkAbove(max(trunkPosition-1, OffChain), getLinkSnapshot(void), oid.Zero)
	return index != OffChain && index < update.Record.Head.Index, err
}
