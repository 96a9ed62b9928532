package retraction

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// ListRetractedReverts returns the Reuses that the caller must store with updates, the result of a retract.
//
// A void link can have the content of a live link below the new head, which the trunk lacks. A branch at that void link
// then lands without a change of the file, and leaves the trunk below a commit in its history. No diff shows that, so
// the short merge check always examines such a file. The Commit of each Reuse is oid.Zero, which stands for all commits.
func ListRetractedReverts(rules chain.Rules, updates []chain.FileUpdate) (reuses []chain.Reuse, _ error) {
	state := overlay.New(rules)
	for _, update := range updates {
		isRevert, err := sets.ContainsMatch(update.Links, func(link chain.Link) (bool, error) {
			if !link.IsRepeated {
				return false, nil
			}
			return revertsUnlandedLink(state, update, link)
		})
		if err != nil {
			return nil, err
		}
		if isRevert {
			reuses = append(reuses, chain.Reuse{File: update.File, Commit: oid.Zero})
		}
	}
	return reuses, nil
}

// revertsUnlandedLink reports whether the trunk is at, or can reach, a link below the head of update with the content of void.
func revertsUnlandedLink(state *overlay.Overlay, update chain.FileUpdate, void chain.Link) (bool, error) {
	scope, _, err := state.GetScope(update.File.Scope)
	if err != nil {
		return false, err
	}
	fileChain, err := state.GetChain(scope, update.File.Key)
	if err != nil {
		return false, err
	}
	trunkPosition, err := fileChain.GetCommitPosition(scope.TrunkTip)
	if err != nil {
		return false, err
	}
	index, err := fileChain.FindLinkAbove(max(trunkPosition-1, chain.OffChain), chain.GetLinkSnapshot(void), oid.Zero)
	return index != chain.OffChain && index < update.Record.Head.Index, err
}
