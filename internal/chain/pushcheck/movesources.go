package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/sets"
)

// findSource follows the asset of link id back through the moves of scope, breadth first, and returns the first source
// that isMatch accepts, or nil.
func (e *Evaluation) findSource(scope chain.Scope, id chain.LinkID, isMatch func(chain.MoveMember) (bool, error)) (*chain.MoveMember, error) {
	var queue sets.Ordered[chain.LinkID]
	queue.Add(id)
	for index := 0; index < len(queue.Values); index++ { //nolint:intrange // The body appends to queue.
		sources, err := e.listLatestSources(scope, queue.Values[index])
		if err != nil {
			return nil, err
		}
		for _, source := range sources {
			isFound, err := isMatch(source)
			if err != nil {
				return nil, err
			}
			if isFound {
				return &source, nil
			}
			queue.Add(chain.LinkID{Key: source.Key, Index: source.Index - 1})
		}
	}
	return nil, nil
}

// listLatestSources returns the sources of the move that put the asset of link id at its path, if a move did.
func (e *Evaluation) listLatestSources(scope chain.Scope, id chain.LinkID) ([]chain.MoveMember, error) {
	fileChain, err := e.GetChain(scope, id.Key)
	if err != nil || !fileChain.Record.HasMoves {
		return nil, err
	}
	for index := id.Index; index > fileChain.Record.Head.BaseIndex; index-- {
		link, err := fileChain.GetLink(index)
		switch {
		case err != nil:
			return nil, err
		case link.IsVoid:
		case link.Move.IsDestination():
			move, err := e.ReadMove(fileChain, link)
			if err != nil {
				return nil, err
			}
			return move.ListSources(link.Move.MoveRole), nil
		case link.Content.IsZero():
			return nil, nil
		}
	}
	return nil, nil
}
