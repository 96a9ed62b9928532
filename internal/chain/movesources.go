package chain

// findSource follows the asset of link id back through the moves of scope, breadth first, and returns the first source
// that isMatch accepts, or nil.
func (e *evaluation) findSource(scope Scope, id LinkID, isMatch func(MoveMember) (bool, error)) (*MoveMember, error) {
	var queue orderedSet[LinkID]
	queue.add(id)
	for index := 0; index < len(queue.values); index++ { //nolint:intrange // The body appends to queue.
		sources, err := e.listLatestSources(scope, queue.values[index])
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
			queue.add(LinkID{source.Key, source.Index - 1})
		}
	}
	return nil, nil
}

// listLatestSources returns the sources of the move that put the asset of link id at its path, if a move did.
func (e *evaluation) listLatestSources(scope Scope, id LinkID) ([]MoveMember, error) {
	chain, err := e.getChain(scope, id.Key)
	if err != nil || !chain.record.HasMoves {
		return nil, err
	}
	for index := id.Index; index > chain.record.Head.BaseIndex; index-- {
		link, err := chain.getLink(index)
		switch {
		case err != nil:
			return nil, err
		case link.IsVoid:
		case link.Move.IsDestination():
			move, err := e.readMove(chain, link)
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
