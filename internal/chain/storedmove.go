package chain

import (
	"fmt"

	"causal.example/causal/internal/git/filekey"
)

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

// scopedLink names a link in any scope.
type scopedLink struct {
	scope string
	LinkID
}

// readMove returns the move of link, a link of chain, or nil if it has none. All links of a move get one pointer.
func (e *evaluation) readMove(chain *fileChain, link Link) (*Move, error) {
	return e.readMoveAmong(nil, chain, link)
}

// readMoveAmong is readMove without a second read of the records of openFiles, which are in the scope of chain.
func (e *evaluation) readMoveAmong(openFiles map[filekey.Key]*closureFile, chain *fileChain, link Link) (*Move, error) {
	first := scopedLink{chain.file.Scope, LinkID{chain.file.Key, link.Index}}
	if move := e.moves[first]; move != nil || !link.IsMoved() {
		return move, nil
	}
	move := &Move{}
	for id := first; ; {
		if e.moves[id] != nil || !link.IsMoved() {
			return nil, fmt.Errorf("the move of link %d of %q is not a ring", first.Index, first.Key)
		}
		e.moves[id] = move
		move.Members = append(move.Members, MoveMember{id.LinkID, link.Move.MoveRole, chain.record.Path})
		if id.LinkID = link.Move.Next; id == first {
			return move, nil
		}
		var err error
		if file := openFiles[id.Key]; file != nil {
			chain = file.chain
		} else if chain, err = e.getScopedChain(id.scope, id.Key); err != nil {
			return nil, err
		}
		if link, err = chain.getLink(id.Index); err != nil {
			return nil, err
		}
	}
}

// buildRing returns the MoveMembership of each of members. It is zero for a single one.
func buildRing(members []MoveMember) []MoveMembership {
	ring := make([]MoveMembership, len(members))
	for index := 0; index < len(members) && len(members) > 1; index++ {
		ring[index] = MoveMembership{members[(index+1)%len(members)].LinkID, members[index].MoveRole}
	}
	return ring
}
