package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
)

// isUnsafeVoidMerge reports whether a merge can lose or duplicate an asset by keeping one parent's void content: it
// drops another parent's link of a retracted move, or keeps a retracted removal of an asset that has a live link.
func (f *pendingFile) isUnsafeVoidMerge() (bool, error) {
	kept, err := f.chain.Locate(f.change.result)
	if err != nil || kept.VoidIndex == chain.OffChain {
		return false, err
	}
	keptMoveIndexes, err := f.chain.ListVoidMoveIndexes(kept.VoidIndex)
	if err != nil {
		return false, err
	}
	sharedMoveIndex := chain.OffChain
	for _, voidIndex := range f.parents.VoidIndexes {
		if voidIndex == kept.VoidIndex {
			continue
		}
		moveIndexes, err := f.chain.ListVoidMoveIndexes(voidIndex)
		if err != nil {
			return false, err
		}
		for _, index := range moveIndexes {
			if !slices.Contains(keptMoveIndexes, index) {
				return true, nil
			}
			sharedMoveIndex = max(sharedMoveIndex, index)
		}
	}
	switch live, err := f.chain.GetLink(kept.Floor); {
	case err != nil:
		return false, err
	case !live.Content.IsZero():
		return f.keepsRetractedRemoval(kept.Floor, kept.VoidIndex)
	case sharedMoveIndex != chain.OffChain:
		// A retracted move brought an asset whose live link is in the chain of its source.
		return f.keepsRetractedRemoval(sharedMoveIndex, kept.VoidIndex)
	default:
		return false, nil
	}
}

// keepsRetractedRemoval reports whether a link above assetIndex and up to keptIndex is a delete or a move that another
// parent with the file lacks.
func (f *pendingFile) keepsRetractedRemoval(assetIndex, keptIndex int) (bool, error) {
	sharedIndex := keptIndex
	for index, parent := range f.change.parents {
		switch voidIndex := f.parents.Locations[index].VoidIndex; {
		case parent.IsAbsent() || parent.HasSameContent(f.change.result):
		case assetIndex < voidIndex && voidIndex < keptIndex:
			sharedIndex = min(sharedIndex, voidIndex)
		default:
			sharedIndex = assetIndex
		}
	}
	for index := sharedIndex + 1; index <= keptIndex; index++ {
		link, err := f.chain.GetLink(index)
		if err != nil || link.Content.IsZero() || link.IsMoved() {
			return err == nil, err
		}
	}
	return false, nil
}
