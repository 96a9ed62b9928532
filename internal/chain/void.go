package chain

import "slices"

// HasVoidMove reports whether at is at a link of a retracted move, or at a void link that derives from one.
func (c *FileChain) HasVoidMove(at Snapshot) (bool, error) {
	found, err := c.Locate(at)
	if err != nil {
		return false, err
	}
	moveIndexes, err := c.ListVoidMoveIndexes(found.VoidIndex)
	return len(moveIndexes) > 0, err
}

// ListVoidMoveIndexes returns the indexes of the moved links among the void link at VoidIndex and the void links from
// which it derives.
func (c *FileChain) ListVoidMoveIndexes(voidIndex int) (moveIndexes []int, err error) {
	for c.Record.HasMoves && voidIndex != OffChain {
		link, err := c.GetLink(voidIndex)
		if err != nil {
			return nil, err
		}
		if link.IsMoved() {
			moveIndexes = append(moveIndexes, voidIndex)
		}
		if voidIndex, err = c.FindVoidPredecessor(link); err != nil {
			return nil, err
		}
	}
	return moveIndexes, nil
}

// FindVoidPredecessor returns the index of the void link that link was appended to, or OffChain. Indexes cannot decide
// that, since the preceding link may have been void already, so it locates the parents of link.Revision.
func (c *FileChain) FindVoidPredecessor(link Link) (int, error) {
	commit, err := c.Rules.History.ReadCommit(link.Revision)
	if err != nil {
		return OffChain, err
	}
	parents, err := c.Rules.ReadSnapshots(append(slices.Clip(commit.Parents), link.OldTip), c.File.Key)
	if err != nil {
		return OffChain, err
	}
	found, err := c.LocateParents(parents)
	predecessorIndex := OffChain
	for _, index := range found.VoidIndexes {
		if found.Position < index && index < link.Index {
			predecessorIndex = max(predecessorIndex, index)
		}
	}
	return predecessorIndex, err
}
