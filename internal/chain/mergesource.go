package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// isMovedInSourceScope reports whether another scope had the asset in file.ordered, and Theirs has moved it away.
// Base lacks an asset that came by a squash, from a third branch or by a retract, so only that scope's chain shows the move.
func (p *mergePlanner) isMovedInSourceScope(file *mergedFile) (bool, error) {
	if file.ordered.at.isAbsent() || !file.theirs.at.isAbsent() || !file.base.at.isAbsent() {
		return false, nil
	}
	return containsMatch(p.source.scopes, func(scope Scope) (bool, error) {
		source, err := p.getChain(scope, file.key, file.theirs.at)
		if err != nil || !source.record.HasMoves {
			return false, err
		}
		ends, err := source.locateParents([]snapshot{file.base.at, file.theirs.at})
		if err != nil {
			return false, err
		}
		links, err := source.listEdits(ends.locations[0].position, ends.locations[1].position)
		if err != nil {
			return false, err
		}
		// The scope can have started with the asset, from a commit that Base precedes.
		if baseIndex := source.record.Head.BaseIndex; ends.locations[0].position < baseIndex {
			baseLink, err := source.getLink(baseIndex)
			if err != nil {
				return false, err
			}
			links = slices.Insert(links, 0, baseLink)
		}
		return file.stored.isVersionMoved(links)
	})
}

// isVersionMoved reports whether links, which are consecutive in another scope, move away an asset
// that has a version in c.
func (c *fileChain) isVersionMoved(links []Link) (bool, error) {
	isShared := false
	for _, link := range links {
		if isShared && link.Move.IsSource() {
			return true, nil
		}
		if link.Content.IsZero() {
			isShared = false
			continue
		}
		indexes, err := c.listIndexes(link.Content)
		if err != nil {
			return false, err
		}
		isShared = isShared || len(indexes) > 0
	}
	return false, nil
}

// isDivergedFromVoidMove reports whether Base has a retracted move of file, and both scopes have changed file since.
// Ours has then undone the move without a link, so the push check takes Theirs for derived from the head.
func (p *mergePlanner) isDivergedFromVoidMove(file *mergedFile) (bool, error) {
	if !p.source.isExternal || !file.base.position.IsVoid || !file.isChangedByOurs() || !file.isChangedByTheirs() {
		return false, nil
	}
	return file.stored.hasVoidMove(file.base.at)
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

// joinRejectedMove finds a move to file that Base has, and that one side rejected when it merged another scope.
// If the other side has changed file since, the move is in conflict again, although Base does not show its source.
func (p *mergePlanner) joinRejectedMove(file *mergedFile) error {
	if !p.source.isExternal || p.query.Kind == KindCherryPick || file.isMergeable || file.base.at.isAbsent() {
		return nil
	}
	for _, scope := range p.source.scopes {
		ours, theirs := mergeSide{p.scope, file.ours.at}, mergeSide{scope, file.theirs.at}
		for _, sides := range [][2]mergeSide{{ours, theirs}, {theirs, ours}} {
			keys, err := p.listRejectedSources(file, sides[0], sides[1])
			if err != nil {
				return err
			}
			for _, key := range keys {
				p.groups.join(file.key, key)
				file.isConflict = true
			}
		}
	}
	return nil
}

// mergeSide is a file in Ours or Theirs, and a scope of that commit.
type mergeSide struct {
	scope Scope
	at    snapshot
}

// listRejectedSources returns the earlier paths of the asset in file at which rejecting has content that Base lacks.
// It returns none unless moving has changed file, and the scope of rejecting never had the version of Base.
func (p *mergePlanner) listRejectedSources(file *mergedFile, moving, rejecting mergeSide) ([]filekey.Key, error) {
	if !rejecting.at.isAbsent() || moving.at.hasSameContent(file.base.at) {
		return nil, nil
	}
	rejectingChain, err := p.getChain(rejecting.scope, file.key, file.base.at)
	if err != nil {
		return nil, err
	}
	indexes, err := rejectingChain.listIndexes(file.base.at.getContent())
	if err != nil || len(indexes) > 0 {
		return nil, err
	}
	movingChain, err := p.getChain(moving.scope, file.key, file.base.at)
	if err != nil {
		return nil, err
	}
	position, err := movingChain.getPosition(file.base.at)
	if err != nil {
		return nil, err
	}
	var keys []filekey.Key
	for queue := []LinkID{{file.key, position}}; len(queue) > 0; queue = queue[1:] {
		sources, err := p.listLatestSources(moving.scope, queue[0])
		if err != nil {
			return nil, err
		}
		for _, source := range sources {
			versions, err := p.readSnapshots([]oid.ID{p.query.Base, rejecting.at.commit}, source.Key)
			if err != nil {
				return nil, err
			}
			if versions[1].isAbsent() || versions[1].hasSameContent(versions[0]) {
				queue = append(queue, LinkID{source.Key, source.Index - 1})
			} else {
				keys = append(keys, source.Key)
			}
		}
	}
	return keys, nil
}
