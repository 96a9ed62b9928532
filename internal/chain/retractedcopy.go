package chain

import "causal.example/causal/internal/git/oid"

// A retract lets an asset continue from its old path, while branches still have the retracted
// destination. The two paths are unrelated for Git, so a squash or a rebase can put them in one tree.

// copySearch finds the destinations of moves that a step keeps from its first parent.
type copySearch struct {
	*evaluation
	step *step
	// keptPaths memoizes the result for each set of destinations, and ends cycles of moves.
	keptPaths map[*linkSet]string
	// visitCopy, unless it is nil, receives every copy, and the search then returns none.
	visitCopy func(fileLink)
}

// enqueueRetractedCopies adds the retracted copies that the carry's parent has of a file that it lacks.
func (p *carryPlanner) enqueueRetractedCopies(version fileLink, requestIndex int) error {
	if p.copies == nil {
		parent := &step{scope: p.scope, commit: p.commit, parents: []oid.ID{p.commit}}
		p.copies = &copySearch{evaluation: p.evaluation, step: parent, keptPaths: map[*linkSet]string{}}
	}
	p.copies.visitCopy = func(destination fileLink) {
		p.queue = append(p.queue, carryNeed{destination, ReasonRetracted, requestIndex})
	}
	_, err := p.copies.findCopyOfFile(version)
	return err
}

// findCopyOfFile returns the path of a second copy of the file that has the link version, or "". It
// searches the retracted moves of that path, and the other moves of each of its earlier paths.
func (s *copySearch) findCopyOfFile(version fileLink) (string, error) {
	chain, link, err := s.readLink(s.step.scope.Name, version)
	if err != nil {
		return "", err
	}
	if keptPath, err := s.findCopyAmongMoves(chain, link); err != nil || keptPath != "" {
		return keptPath, err
	}
	if link, err = chain.findCreation(link); err != nil || link.IsBase() {
		return "", err
	}
	sets, err := s.listSources(chain, link)
	if err != nil {
		return "", err
	}
	for _, sources := range sets {
		if keptPath, err := s.searchSet(sources, s.findCopyOfFile); err != nil || keptPath != "" {
			return keptPath, err
		}
	}
	return "", nil
}

// findCopyAmongMoves searches the void links of chain other than own and, if own is void, the
// live ones that replaced it.
func (s *copySearch) findCopyAmongMoves(chain *fileChain, own Link) (string, error) {
	return s.searchLinks(chain, chain.record.Head.BaseIndex, func(link Link) bool {
		return link.Index != own.Index && (link.IsVoid || own.IsVoid && link.Index > own.Index)
	})
}

// searchLinks searches the destinations of the selected links above the index after. Of the live
// edits it reads only those that precede a delete, since they may be redirectors.
func (s *copySearch) searchLinks(chain *fileChain, after int, isSelected func(Link) bool) (string, error) {
	precedesDelete := false
	for index := chain.record.LinkCount - 1; index > after; index-- {
		link, err := chain.getLink(index)
		if err != nil {
			return "", err
		}
		canBeMove := link.IsVoid || link.Content.IsZero() || precedesDelete
		if !link.IsVoid {
			precedesDelete = link.Content.IsZero()
		}
		if !canBeMove || link.IsBase() || !isSelected(link) {
			continue
		}
		destinations, err := s.findDestinations(chain, link)
		if err != nil {
			return "", err
		}
		if keptPath, err := s.searchSet(destinations, s.findKeptFile); err != nil || keptPath != "" {
			return keptPath, err
		}
	}
	return "", nil
}

// searchSet returns the first path that findPath returns for a link of set, or "".
func (s *copySearch) searchSet(set *linkSet, findPath func(fileLink) (string, error)) (string, error) {
	if keptPath, isKnown := s.keptPaths[set]; isKnown || len(set.links) == 0 {
		return keptPath, nil
	}
	s.keptPaths[set] = ""
	for _, link := range set.links {
		if keptPath, err := findPath(link); err != nil || keptPath != "" {
			s.keptPaths[set] = keptPath
			return keptPath, err
		}
	}
	return "", nil
}

// findKeptFile returns the path at which the step keeps destination, following further moves, or "".
func (s *copySearch) findKeptFile(destination fileLink) (string, error) {
	chain, link, err := s.readLink(s.step.scope.Name, destination)
	if err != nil {
		return "", err
	}
	before, err := s.readSnapshot(s.step.parents[0], destination.key)
	if err != nil {
		return "", err
	}
	at, err := s.readSnapshot(s.step.commit, destination.key)
	if err != nil {
		return "", err
	}
	if before.getPath() == "" || at.getPath() == "" {
		return s.searchLinks(chain, destination.index, func(later Link) bool { return later.IsVoid || !link.IsVoid })
	}
	position, err := chain.getPosition(at)
	// A live version at a void destination is another file, or one that a lock holder put back.
	if err != nil || position != OffChain && (link.IsVoid || position < destination.index) {
		return "", err
	}
	if s.visitCopy != nil {
		s.visitCopy(destination)
		return "", nil
	}
	return at.getPath(), nil
}
