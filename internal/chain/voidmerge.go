package chain

import "slices"

// isUnsafeVoidMerge reports whether a merge can lose or duplicate an asset by keeping one parent's void content: it
// drops another parent's link of a retracted move, or keeps a retracted removal of an asset that has a live link.
func (f *pendingFile) isUnsafeVoidMerge() (bool, error) {
	kept, err := f.chain.locate(f.change.result)
	if err != nil || kept.voidIndex == OffChain {
		return false, err
	}
	keptMoveIndexes, err := f.chain.listVoidMoveIndexes(kept.voidIndex)
	if err != nil {
		return false, err
	}
	sharedMoveIndex := OffChain
	for _, voidIndex := range f.parents.voidIndexes {
		if voidIndex == kept.voidIndex {
			continue
		}
		moveIndexes, err := f.chain.listVoidMoveIndexes(voidIndex)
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
	switch live, err := f.chain.getLink(kept.floor); {
	case err != nil:
		return false, err
	case !live.Content.IsZero():
		return f.keepsRetractedRemoval(kept.floor, kept.voidIndex)
	case sharedMoveIndex != OffChain:
		// A retracted move brought an asset whose live link is in the chain of its source.
		return f.keepsRetractedRemoval(sharedMoveIndex, kept.voidIndex)
	default:
		return false, nil
	}
}

// keepsRetractedRemoval reports whether a link above assetIndex and up to keptIndex is a delete or a move that another
// parent with the file lacks.
func (f *pendingFile) keepsRetractedRemoval(assetIndex, keptIndex int) (bool, error) {
	sharedIndex := keptIndex
	for index, parent := range f.change.parents {
		switch voidIndex := f.parents.locations[index].voidIndex; {
		case parent.isAbsent() || parent.hasSameContent(f.change.result):
		case assetIndex < voidIndex && voidIndex < keptIndex:
			sharedIndex = min(sharedIndex, voidIndex)
		default:
			sharedIndex = assetIndex
		}
	}
	for index := sharedIndex + 1; index <= keptIndex; index++ {
		link, err := f.chain.getLink(index)
		if err != nil || link.Content.IsZero() || link.IsMoved() {
			return err == nil, err
		}
	}
	return false, nil
}

// hasVoidMove reports whether at is at a link of a retracted move, or at a void link that derives from one.
func (c *fileChain) hasVoidMove(at snapshot) (bool, error) {
	found, err := c.locate(at)
	if err != nil {
		return false, err
	}
	moveIndexes, err := c.listVoidMoveIndexes(found.voidIndex)
	return len(moveIndexes) > 0, err
}

// listVoidMoveIndexes returns the indexes of the moved links among the void link at voidIndex and the void links from
// which it derives.
func (c *fileChain) listVoidMoveIndexes(voidIndex int) (moveIndexes []int, err error) {
	for c.record.HasMoves && voidIndex != OffChain {
		link, err := c.getLink(voidIndex)
		if err != nil {
			return nil, err
		}
		if link.IsMoved() {
			moveIndexes = append(moveIndexes, voidIndex)
		}
		if voidIndex, err = c.findVoidPredecessor(link); err != nil {
			return nil, err
		}
	}
	return moveIndexes, nil
}

// findVoidPredecessor returns the index of the void link that link was appended to, or OffChain. Indexes cannot decide
// that, since the preceding link may have been void already, so it locates the parents of link.Revision.
func (c *fileChain) findVoidPredecessor(link Link) (int, error) {
	commit, err := c.rules.History.ReadCommit(link.Revision)
	if err != nil {
		return OffChain, err
	}
	parents, err := c.rules.readSnapshots(append(slices.Clip(commit.Parents), link.OldTip), c.file.Key)
	if err != nil {
		return OffChain, err
	}
	found, err := c.locateParents(parents)
	predecessorIndex := OffChain
	for _, index := range found.voidIndexes {
		if found.position < index && index < link.Index {
			predecessorIndex = max(predecessorIndex, index)
		}
	}
	return predecessorIndex, err
}
