package chain

import "causal.example/causal/internal/git/oid"

// findMisplacedVersion returns the zero Violation unless file, which has one parent, replaces a moved asset with a
// version that an earlier path of the asset got after the move. Git does that without a conflict, and without calling a
// merge driver, if both sides of a squash, a rebase or a cherry-pick have the move, and one reuses its source.
func (e *evaluation) findMisplacedVersion(step *step, file *pendingFile) (Violation, error) {
	chain, change, content := file.chain, file.change, file.change.result.getContent()
	if !chain.record.HasMoves || file.isMoved || content == emptyBlob {
		return Violation{}, nil
	}
	if isNew, err := e.History.IsNew(content); err != nil || isNew {
		return Violation{}, err
	}
	if indexes, err := chain.listIndexes(content); err != nil || len(indexes) > 0 {
		return Violation{}, err
	}
	source, err := e.findSource(step.scope, LinkID{change.key, chain.record.Head.Index},
		func(source MoveMember) (bool, error) {
			return e.isMisplacedFrom(step, source.LinkID, change.result, chain.holder != "" || e.isImport)
		})
	if source == nil {
		return Violation{}, err
	}
	return Violation{Cause: CauseBehind, Link: new(chain.record.Head), MissingPath: source.Path}, nil
}

// isMisplacedFrom reports whether the file of source first has the content of at in a link after source.
// If isHolder is set, a link that the parent of step has reached does not count, since the user can have copied it.
func (e *evaluation) isMisplacedFrom(step *step, source LinkID, at snapshot, isHolder bool) (bool, error) {
	chain, err := e.getChain(step.scope, source.Key)
	if err != nil {
		return false, err
	}
	index, err := chain.findLinkAbove(OffChain, at, oid.Zero)
	if err != nil || index <= source.Index {
		return false, err
	}
	e.readSet.add(chain.file)
	parent, err := e.readSnapshot(step.parents[0], source.Key)
	if err != nil {
		return false, err
	}
	found, err := chain.locate(parent)
	return !isHolder || found.floor < index, err
}

// findMisplacedDelete returns the zero Violation unless step, which has one parent, rewrites a move of its branch and
// deletes a later file at the move's source. A rebase does that without a conflict if its base has a squash of the move.
func (e *evaluation) findMisplacedDelete(step *step, chain *fileChain) (Violation, error) {
	oldTip := step.branch.OldTip
	if !chain.record.HasMoves || oldTip.IsZero() {
		return Violation{}, nil
	}
	position, err := chain.getCommitPosition(oldTip)
	if err != nil || position == OffChain {
		return Violation{}, err
	}
	link, err := chain.getLink(position)
	if err != nil || !link.Move.IsSource() || !link.Content.IsZero() {
		return Violation{}, err
	}
	if hadMove, err := e.History.IsAncestor(link.Revision, oldTip); err != nil || !hadMove {
		return Violation{}, err
	}
	if hasMove, err := e.History.IsAncestor(link.Revision, step.commit); err != nil || hasMove {
		return Violation{}, err
	}
	return Violation{Cause: CauseBehind, Link: new(chain.record.Head)}, nil
}
