package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// omitMovedVersion keeps file absent if Theirs adds it from another scope that has moved it since, and Ours has
// received the moved asset. After a squash, no common ancestor shows that the two files are one asset.
// It also does so if Ours has merged a later delete of that scope. Of several merge bases, Base can lack the file.
func (p *mergePlanner) omitMovedVersion(file *mergedFile) error {
	isAdded := file.base.at.isAbsent() && file.ours.at.isAbsent() && !file.theirs.at.isAbsent()
	if !isAdded || file.isMergeable || file.isConflict || !file.ordered.at.hasSameContent(file.theirs.at) {
		return nil
	}
	for _, scope := range p.source.scopes {
		destination, err := p.findReceivedDestination(scope, file)
		if err != nil {
			return err
		}
		if destination != "" {
			p.groups.join(file.key, destination)
		}
		isDeleted, err := p.hasMergedLaterDelete(scope, file)
		if err != nil {
			return err
		}
		if destination != "" || isDeleted {
			file.ordered = file.ours
		}
	}
	return nil
}

// hasMergedLaterDelete reports whether Ours, which lacks file, descends from a delete in scope that follows Theirs.
func (p *mergePlanner) hasMergedLaterDelete(scope Scope, file *mergedFile) (bool, error) {
	source, err := p.getChain(scope, file.key, file.theirs.at)
	if err != nil {
		return false, err
	}
	theirPosition, err := source.getPosition(file.theirs.at)
	if err != nil || theirPosition == OffChain || theirPosition == source.record.Head.Index {
		return false, err
	}
	ourPosition, err := source.getPosition(file.ours.at)
	return ourPosition > theirPosition, err
}

// findReceivedDestination follows the asset that Theirs has in file through its later moves in scope. It returns the
// first destination at which Ours has reached a version of that asset, or "".
func (p *mergePlanner) findReceivedDestination(scope Scope, file *mergedFile) (filekey.Key, error) {
	source, err := p.getChain(scope, file.key, file.theirs.at)
	if err != nil || !source.record.HasMoves {
		return "", err
	}
	position, err := source.getPosition(file.theirs.at)
	if err != nil || position == OffChain {
		return "", err
	}
	var queue orderedSet[LinkID]
	queue.add(LinkID{file.key, position})
	for index := 0; index < len(queue.values); index++ { //nolint:intrange // The loop appends to queue.
		id := queue.values[index]
		versions, destinations, err := p.followAsset(scope, id)
		if err != nil {
			return "", err
		}
		if id.Key != file.key {
			isReached, err := p.hasReachedVersion(id.Key, versions)
			if err != nil {
				return "", err
			}
			if isReached {
				return p.getRetainedKey(id.Key)
			}
		}
		for _, destination := range destinations {
			queue.add(destination.LinkID)
		}
	}
	return "", nil
}

// followAsset returns the live link id and the later links of its asset at that path. If a move then takes the asset
// away, destinations has the links that receive it.
func (e *evaluation) followAsset(scope Scope, id LinkID) (versions []Link, destinations []MoveMember, err error) {
	chain, err := e.getChain(scope, id.Key)
	if err != nil {
		return nil, nil, err
	}
	for index := id.Index; index <= chain.record.Head.Index; index++ {
		link, err := chain.getLink(index)
		switch {
		case err != nil:
			return nil, nil, err
		case link.IsVoid:
		case index > id.Index && link.Move.IsSource():
			move, err := e.readMove(chain, link)
			if err != nil {
				return nil, nil, err
			}
			return versions, move.ListDestinations(link.Move.MoveRole), nil
		case index > id.Index && link.Move.IsDestination() || link.Content.IsZero():
			return versions, nil, nil
		default:
			versions = append(versions, link)
		}
	}
	return versions, nil, nil
}

// hasReachedVersion reports whether Ours is at or above a link of key that has the content of one of versions.
func (p *mergePlanner) hasReachedVersion(key filekey.Key, versions []Link) (bool, error) {
	ours, err := p.readSnapshot(p.query.Ours, key)
	if err != nil {
		return false, err
	}
	chain, err := p.getChain(p.scope, key, ours)
	if err != nil {
		return false, err
	}
	position, err := chain.getPosition(ours)
	if err != nil {
		return false, err
	}
	return containsMatch(versions, func(version Link) (bool, error) {
		index, err := chain.findLinkAbove(OffChain, getLinkSnapshot(version), oid.Zero)
		return version.Content != emptyBlob && index != OffChain && index <= position, err
	})
}

// getRetainedKey returns key if the chains select the version that Ours has there, and otherwise "". They do not if
// the later move only returns the asset to a path from which Theirs removes it.
func (p *mergePlanner) getRetainedKey(key filekey.Key) (filekey.Key, error) {
	file, err := p.readFile(key)
	if err != nil {
		return "", err
	}
	if err := p.orderFile(file); err != nil || !file.ordered.at.hasSameContent(file.ours.at) {
		return "", err
	}
	return key, nil
}
