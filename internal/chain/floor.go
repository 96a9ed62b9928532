package chain

import (
	"slices"

	"causal.example/causal/internal/git/oid"
)

// location is where one commit is in a chain.
type location struct {
	// position is the highest live link that the commit is at, or OffChain.
	position int
	// voidIndex is the highest void link above position that the commit is at, or OffChain.
	voidIndex int
	// floor is the live link before voidIndex, or else position. A child of the commit must not be below it.
	floor int
}

// locate reads no link for a snapshot that is at the chain's last link.
func (c *fileChain) locate(at snapshot) (location, error) {
	position, err := c.getPosition(at)
	found := location{position: position, voidIndex: OffChain, floor: position}
	if err != nil || position == c.record.LinkCount-1 {
		return found, err
	}
	indexes, err := c.listIndexes(at.getContent())
	if err != nil {
		return found, err
	}
	for _, index := range slices.Backward(indexes) {
		if index <= max(position, c.record.Head.BaseIndex) {
			break
		}
		link, err := c.getLink(index)
		if err != nil {
			return found, err
		}
		if !link.IsVoid {
			continue
		}
		link.IsVoid = false
		isAtLink, err := c.isAtLink(at, link)
		if err != nil {
			return found, err
		}
		if isAtLink {
			previous, err := c.getPreviousLink(link)
			return location{position: position, voidIndex: index, floor: previous.Index}, err
		}
	}
	return found, nil
}

// readLiveContent returns the content of at, or that of its floor if it is at a void link.
func (c *fileChain) readLiveContent(at snapshot) (oid.ID, error) {
	found, err := c.locate(at)
	if err != nil || found.voidIndex == OffChain {
		return at.getContent(), err
	}
	live, err := c.getLink(found.floor)
	return live.Content, err
}

// parentLocations is where the parents of one commit are in a chain.
type parentLocations struct {
	// locations is in the order of the parents.
	locations []location
	// position and floor are the highest of locations.
	position, floor int
	lowestFloor     int
	// voidIndexes has each voidIndex other than OffChain.
	voidIndexes []int
}

// locateParents locates parents, which is not empty.
func (c *fileChain) locateParents(parents []snapshot) (parentLocations, error) {
	all := parentLocations{position: OffChain, floor: OffChain, lowestFloor: c.record.Head.Index}
	for _, parent := range parents {
		found, err := c.locate(parent)
		if err != nil {
			return parentLocations{}, err
		}
		all.locations = append(all.locations, found)
		all.position, all.floor = max(all.position, found.position), max(all.floor, found.floor)
		all.lowestFloor = min(all.lowestFloor, found.floor)
		if found.voidIndex != OffChain {
			all.voidIndexes = append(all.voidIndexes, found.voidIndex)
		}
	}
	return all, nil
}
