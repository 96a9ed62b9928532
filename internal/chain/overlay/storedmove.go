package overlay

import (
	"fmt"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

// ReadMove returns the move of link, a link of chain, or nil if it has none. All links of a move get one pointer.
func (o *Overlay) ReadMove(fileChain *chain.FileChain, link chain.Link) (*chain.Move, error) {
	return o.ReadMoveAmong(func(filekey.Key) *chain.FileChain { return nil }, fileChain, link)
}

// ReadMoveAmong is ReadMove without a second read of the chains that findOpenChain returns, which are in the
// scope of chain. findOpenChain returns nil for any other key.
func (o *Overlay) ReadMoveAmong(findOpenChain func(filekey.Key) *chain.FileChain, fileChain *chain.FileChain, link chain.Link) (*chain.Move, error) {
	first := chain.ScopedLink{Scope: fileChain.File.Scope, LinkID: chain.LinkID{Key: fileChain.File.Key, Index: link.Index}}
	if move := o.moves[first]; move != nil || !link.IsMoved() {
		return move, nil
	}
	move := &chain.Move{}
	for id := first; ; {
		if o.moves[id] != nil || !link.IsMoved() {
			return nil, fmt.Errorf("the move of link %d of %q is not a ring", first.Index, first.Key)
		}
		o.moves[id] = move
		move.Members = append(move.Members, chain.MoveMember{LinkID: id.LinkID, MoveRole: link.Move.MoveRole, Path: fileChain.Record.Path})
		if id.LinkID = link.Move.Next; id == first {
			return move, nil
		}
		var err error
		if openChain := findOpenChain(id.Key); openChain != nil {
			fileChain = openChain
		} else if fileChain, err = o.GetScopedChain(id.Scope, id.Key); err != nil {
			return nil, err
		}
		if link, err = fileChain.GetLink(id.Index); err != nil {
			return nil, err
		}
	}
}
