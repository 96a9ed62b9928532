package chain

import "causal.example/causal/internal/git/oid"

// findMisplacedVersion returns the zero Violation unless file, which has one parent, replaces a moved asset with a
// version that an earlier path of the asset got after the move. Git does that without a conflict, and without calling a
// merge driver, if both sides of a squash, a rebase or a cherry-pick have the move, and one reuses its source.
func (e *evaluation) findMisplacedVersion(step *step, file *pendingFile) (Violation, error) {
	chain, change, content := file.chain, file.change, file.change.result.getContent()
	if !chain.record.HasMoves || file.isMoved || content.IsZero() || content == emptyBlob {
		return Violation{}, nil
	}
	if isNew, err := e.History.IsNew(content); err != nil || isNew {
		return Violation{}, err
	}
	if indexes, err := chain.listIndexes(content); err != nil || len(indexes) > 0 {
		return Violation{}, err
	}
	source, err := e.findSource(step.scope, LinkID{change.key, chain.record.Head.Index}, isAnySource,
		func(source MoveMember) (bool, error) {
			return e.isMisplacedFrom(step, source.LinkID, change.result, chain.record.Holder != "" || e.isImport)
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
