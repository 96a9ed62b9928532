package chain

import (
	"slices"

	"causal.example/causal/internal/git/oid"
)

// Location is where one commit is in a chain.
type Location struct {
	// Position is the highest live link that the commit is at, or OffChain.
	Position int
	// VoidIndex is the highest void link above position that the commit is at, or OffChain.
	VoidIndex int
	// Floor is the live link before VoidIndex, or else position. A child of the commit must not be below it.
	Floor int
}

// Locate reads no link for a snapshot that is at the chain's last link.
func (c *FileChain) Locate(at Snapshot) (Location, error) {
	position, err := c.GetPosition(at)
	found := Location{Position: position, VoidIndex: OffChain, Floor: position}
	if err != nil || position == c.Record.LinkCount-1 {
		return found, err
	}
	indexes, err := c.ListIndexes(at.GetContent())
	if err != nil {
		return found, err
	}
	for _, index := range slices.Backward(indexes) {
		if index <= max(position, c.Record.Head.BaseIndex) {
			break
		}
		link, err := c.GetLink(index)
		if err != nil {
			return found, err
		}
		if !link.IsVoid {
			continue
		}
		link.IsVoid = false
		isAtLink, err := c.IsAtLink(at, link)
		if err != nil {
			return found, err
		}
		if isAtLink {
			previous, err := c.GetPreviousLink(link)
			return Location{Position: position, VoidIndex: index, Floor: previous.Index}, err
		}
	}
	return found, nil
}

// ReadLiveContent returns the content of at, or that of its floor if it is at a void link.
func (c *FileChain) ReadLiveContent(at Snapshot) (oid.ID, error) {
	found, err := c.Locate(at)
	if err != nil || found.VoidIndex == OffChain {
		return at.GetContent(), err
	}
	live, err := c.GetLink(found.Floor)
	return live.Content, err
}

// ParentLocations is where the parents of one commit are in a chain.
type ParentLocations struct {
	// Locations is in the order of the parents.
	Locations []Location
	// Position and floor are the highest of locations.
	Position, Floor int
	LowestFloor     int
	// VoidIndexes has each VoidIndex other than OffChain.
	VoidIndexes []int
}

// LocateParents locates parents, which is not empty.
func (c *FileChain) LocateParents(parents []Snapshot) (ParentLocations, error) {
	all := ParentLocations{Position: OffChain, Floor: OffChain, LowestFloor: c.Record.Head.Index}
	for _, parent := range parents {
		found, err := c.Locate(parent)
		if err != nil {
			return ParentLocations{}, err
		}
		all.Locations = append(all.Locations, found)
		all.Position, all.Floor = max(all.Position, found.Position), max(all.Floor, found.Floor)
		all.LowestFloor = min(all.LowestFloor, found.Floor)
		if found.VoidIndex != OffChain {
			all.VoidIndexes = append(all.VoidIndexes, found.VoidIndex)
		}
	}
	return all, nil
}
