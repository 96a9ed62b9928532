package chain

import "causal.example/causal/internal/git/filekey"

// MoveRole numbers the assets that one path has before and after a move. Numbers are local to the move, and 0 is an
// asset that does not move, a redirector or none. So a path's asset went to the paths whose NewAsset is its OldAsset.
type MoveRole struct {
	OldAsset, NewAsset int
	// IsRedirector is set if the path's new content is a redirector in place of the asset.
	IsRedirector bool
}

// IsSource reports whether an asset left the path.
func (r MoveRole) IsSource() bool { return r.OldAsset != 0 }

// IsDestination reports whether an asset arrived at the path.
func (r MoveRole) IsDestination() bool { return r.NewAsset != 0 }

// LinkID names one link of one file in a known scope.
type LinkID struct {
	Key   filekey.Key
	Index int
}

// MoveMembership is a link's part in a move. The links of a move form a ring, so a move takes constant space per link.
// The zero value means that the link is in no move.
type MoveMembership struct {
	// Next is the following link of the ring.
	Next LinkID
	MoveRole
}

// IsMoved reports whether the link is part of a move.
func (l Link) IsMoved() bool { return l.Move.Next.Index != 0 }

// MoveMember is one link of a move.
type MoveMember struct {
	LinkID
	MoveRole
	// Path is the file's latest spelling.
	Path string
}

// Move is the links of one commit that evidence connects. A commit passes all of them or none, and a retract voids all
// of them or none.
type Move struct {
	// Members are in the order of the ring.
	Members []MoveMember
	// sources and destinations index Members by asset. They are nil until indexAssets has run.
	sources, destinations map[int][]MoveMember
}

// ListDestinations returns the members that received the asset which left a path with role.
func (m *Move) ListDestinations(role MoveRole) []MoveMember {
	m.indexAssets()
	return m.destinations[role.OldAsset]
}

// ListSources returns the members that had the asset which arrived at a path with role.
func (m *Move) ListSources(role MoveRole) []MoveMember {
	m.indexAssets()
	return m.sources[role.NewAsset]
}

func (m *Move) indexAssets() {
	if m.sources != nil {
		return
	}
	m.sources, m.destinations = map[int][]MoveMember{}, map[int][]MoveMember{}
	for _, member := range m.Members {
		if member.IsSource() {
			m.sources[member.OldAsset] = append(m.sources[member.OldAsset], member)
		}
		if member.IsDestination() {
			m.destinations[member.NewAsset] = append(m.destinations[member.NewAsset], member)
		}
	}
}

// ScopedLink names a link in any scope.
type ScopedLink struct {
	Scope string
	LinkID
}

// BuildRing returns the MoveMembership of each of members. It is zero for a single one.
func BuildRing(members []MoveMember) []MoveMembership {
	ring := make([]MoveMembership, len(members))
	for index := 0; index < len(members) && len(members) > 1; index++ {
		ring[index] = MoveMembership{members[(index+1)%len(members)].LinkID, members[index].MoveRole}
	}
	return ring
}
