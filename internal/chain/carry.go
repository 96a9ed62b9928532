package chain

import (
	"slices"

	"causal.example/causal/internal/git/oid"
)

// applyRule accepts a change that is unchanged or a carry, and checks any other
// as an edit. It does not classify the file first, so a merge reads no blob of
// a file that it takes from the trunk.
func (e *evaluation) applyRule(step *step, chain *fileChain, change fileChange) error {
	isAtHead, err := chain.containsHead(change.result)
	if err != nil {
		return err
	}
	// No parent is above the head, so this is unchanged or a carry without a new anchor.
	if isAtHead {
		if canSkipDelete, err := chain.canSkipDelete(step, change); err != nil || !canSkipDelete {
			return err
		}
	}
	parents := change.parents
	if !step.isNewCommit {
		parents = change.listSnapshots()
	}
	floor, isUnchanged, err := chain.findFloor(parents, change.result)
	if err != nil {
		return err
	}
	change.parents = parents
	if isUnchanged && floor == OffChain && step.isMerge {
		isExternal, err := e.takesExternalContent(step, chain, change)
		if err != nil {
			return err
		}
		isUnchanged = !isExternal
	}
	if isUnchanged {
		return nil
	}
	var carriedIndex int
	if step.isMerge {
		carriedIndex, err = chain.getPosition(change.result)
	} else {
		carriedIndex, err = chain.findLinkAbove(floor, change.result, oid.Zero)
	}
	if err != nil {
		return err
	}
	if carriedIndex > floor {
		return e.addCarry(step, chain, pendingCarry{change: change, floor: floor, index: carriedIndex})
	}
	return e.checkEdit(step, chain, change, floor)
}

// canSkipDelete reports whether a change that ends at the head may pass over a
// delete on its way there. It reads no link, and is false for nearly every file.
func (c *fileChain) canSkipDelete(step *step, change fileChange) (bool, error) {
	head := c.record.Head
	hasHeadContent := func(parent snapshot) bool { return parent.getContent() == head.Content }
	if !step.isNewCommit || head.IsRepeated || head.Index < head.BaseIndex+2 ||
		slices.ContainsFunc(change.parents, hasHeadContent) {
		return false, nil
	}
	deletes, err := c.listIndexes(oid.Zero)
	return len(deletes) > 0 && deletes[len(deletes)-1] > head.BaseIndex, err
}

// addCarry accepts a carry, or leaves it to checkCarries if it reaches or passes a delete.
func (e *evaluation) addCarry(step *step, chain *fileChain, carry pendingCarry) error {
	firstDelete, err := chain.findDeleteAbove(carry.floor)
	if err != nil {
		return err
	}
	if firstDelete == OffChain || firstDelete > carry.index {
		return e.carryLink(chain, carry.change.result, carry.index)
	}
	step.carries = append(step.carries, carry)
	return nil
}

// findFloor returns the highest position of parents, and whether a parent at
// that position has the content of result.
func (c *fileChain) findFloor(parents []snapshot, result snapshot) (floor int, hasContent bool, err error) {
	floor = OffChain
	for _, parent := range parents {
		position, err := c.getPosition(parent)
		if err != nil {
			return OffChain, false, err
		}
		if position > floor {
			floor, hasContent = position, false
		}
		hasContent = hasContent || position == floor && parent.hasSameContent(result)
	}
	return floor, hasContent, nil
}

// carryLink makes the commit an anchor of the link at index, unless its
// position is already that high.
func (e *evaluation) carryLink(chain *fileChain, at snapshot, index int) error {
	position, err := chain.getPosition(at)
	if err != nil || position >= index {
		return err
	}
	chain.addAnchor(index, at.commit)
	e.chains[chain.file] = chain
	e.plan.Anchors = append(e.plan.Anchors, Anchor{chain.file, index, at.commit})
	e.addReuse(chain.file, at.commit)
	e.notePushedFile(chain)
	return nil
}

// applyTrailers carries the links of revisions that have the commit's content.
// Only repeated links need this: content alone places a commit at any other.
func (e *evaluation) applyTrailers(step *step, revisions []oid.ID) error {
	var applied orderedSet[oid.ID]
	for _, revision := range revisions {
		if revision.IsZero() || !applied.add(revision) {
			continue
		}
		keys, err := e.listReusedKeys(step.scope.Name, revision)
		if err != nil {
			return err
		}
		for _, key := range keys {
			chain, err := e.getChain(step.scope, key)
			if err != nil {
				return err
			}
			if err := e.applyTrailer(step, chain, revision); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evaluation) applyTrailer(step *step, chain *fileChain, revision oid.ID) error {
	result, err := e.readSnapshot(step.commit, chain.file.Key)
	if err != nil {
		return err
	}
	parents := make([]snapshot, len(step.parents))
	for index, parent := range step.parents {
		if parents[index], err = e.readSnapshot(parent, chain.file.Key); err != nil {
			return err
		}
	}
	floor, _, err := chain.findFloor(parents, result)
	if err != nil {
		return err
	}
	index, err := chain.findLinkAbove(floor, result, revision)
	if err != nil || index == OffChain {
		return err
	}
	change := fileChange{key: chain.file.Key, result: result, parents: parents}
	return e.addCarry(step, chain, pendingCarry{change: change, floor: floor, index: index, isByTrailer: true})
}
