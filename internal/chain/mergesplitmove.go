package chain

import "causal.example/causal/internal/git/oid"

// resolveSplitMoves finds each move in another scope of which the chains select only the source's removal, so that
// the result would have the asset at neither path. If Theirs has undone a move that Ours received by a squash, the
// asset returns to its vacant path. Any other such move is a conflict, as when Ours has undone it after a squash.
func (p *mergePlanner) resolveSplitMoves() error {
	for _, key := range p.keys.values {
		file := p.files[key]
		if file.isConflict || file.isMergeable || file.theirs.at.isAbsent() ||
			file.ordered.at.hasSameContent(file.theirs.at) {
			continue
		}
		isSplit, err := containsMatch(p.source.scopes, func(scope Scope) (bool, error) {
			return p.removesSource(scope, file)
		})
		if err != nil {
			return err
		}
		if isSplit && !file.isChangedByTheirs() && file.ordered.at.isAbsent() && !p.isStale(file) {
			file.ordered = tracedCommit{file.theirs.at, Position{Index: file.ordered.position.Index, IsEdit: true}}
		} else {
			file.isConflict = isSplit
		}
	}
	return nil
}

// removesSource follows the asset that Theirs has in file back through the moves of scope. It reports whether Theirs
// replaces, at one of those paths, a version of Ours that scope has not had there since the move.
func (p *mergePlanner) removesSource(scope Scope, file *mergedFile) (bool, error) {
	removed, err := p.findVersionSource(scope, file.key, file.theirs.at, isAnySource, func(source MoveMember) (bool, error) {
		return p.isRemovedByMove(scope, source.LinkID, file)
	})
	if removed != nil {
		p.groups.join(file.key, removed.Key)
	}
	return removed != nil, err
}

// isRemovedByMove is the test of removesSource for source, the link of scope at which a move leaves a path.
// If Theirs has the content of Base in destination, only a move that Base lacks counts.
func (p *mergePlanner) isRemovedByMove(scope Scope, source LinkID, destination *mergedFile) (bool, error) {
	file := p.files[source.Key]
	if file == nil || file.ours.at.isAbsent() || !file.ordered.position.IsEdit ||
		file.ordered.at.hasSameContent(file.ours.at) {
		return false, nil
	}
	chain, err := p.getChain(scope, source.Key, file.base.at)
	if err != nil {
		return false, err
	}
	if !destination.isChangedByTheirs() {
		if basePosition, err := chain.getPosition(file.base.at); err != nil || basePosition >= source.Index {
			return false, err
		}
	}
	index, err := chain.findLinkAbove(source.Index-1, file.ours.at, oid.Zero)
	return index == OffChain, err
}
