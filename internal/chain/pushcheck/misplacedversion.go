package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/oid"
)

// findMisplacedVersion returns the zero Violation unless file, which has one parent, replaces a moved asset with a
// version that an earlier path of the asset got after the move. Git does that without a conflict, and without calling a
// merge driver, if both sides of a squash, a rebase or a cherry-pick have the move, and one reuses its source.
func (e *Evaluation) findMisplacedVersion(step *step, file *pendingFile) (chain.Violation, error) {
	fileChain, change, content := file.chain, file.change, file.change.result.GetContent()
	if !fileChain.Record.HasMoves || file.isMoved || content == moves.EmptyBlob {
		return chain.Violation{}, nil
	}
	if isNew, err := e.History.IsNew(content); err != nil || isNew {
		return chain.Violation{}, err
	}
	if indexes, err := fileChain.ListIndexes(content); err != nil || len(indexes) > 0 {
		return chain.Violation{}, err
	}
	source, err := e.findSource(step.scope, chain.LinkID{Key: change.key, Index: fileChain.Record.Head.Index},
		func(source chain.MoveMember) (bool, error) {
			return e.isMisplacedFrom(step, source.LinkID, change.result, fileChain.Holder != "" || e.IsImport)
		})
	if source == nil {
		return chain.Violation{}, err
	}
	return chain.Violation{Cause: chain.CauseBehind, Link: new(fileChain.Record.Head), MissingPath: source.Path}, nil
}

// isMisplacedFrom reports whether the file of source first has the content of at in a link after source.
// If isHolder is set, a link that the parent of step has reached does not count, since the user can have copied it.
func (e *Evaluation) isMisplacedFrom(step *step, source chain.LinkID, at chain.Snapshot, isHolder bool) (bool, error) {
	fileChain, err := e.GetChain(step.scope, source.Key)
	if err != nil {
		return false, err
	}
	index, err := fileChain.FindLinkAbove(chain.OffChain, at, oid.Zero)
	if err != nil || index <= source.Index {
		return false, err
	}
	e.readSet.Add(fileChain.File)
	parent, err := e.ReadSnapshot(step.parents[0], source.Key)
	if err != nil {
		return false, err
	}
	found, err := fileChain.Locate(parent)
	return !isHolder || found.Floor < index, err
}

// findMisplacedDelete returns the zero Violation unless step, which has one parent, rewrites a move of its branch and
// deletes a later file at the move's source. A rebase does that without a conflict if its base has a squash of the move.
func (e *Evaluation) findMisplacedDelete(step *step, fileChain *chain.FileChain) (chain.Violation, error) {
	oldTip := step.branch.OldTip
	if !fileChain.Record.HasMoves || oldTip.IsZero() {
		return chain.Violation{}, nil
	}
	position, err := fileChain.GetCommitPosition(oldTip)
	if err != nil || position == chain.OffChain {
		return chain.Violation{}, err
	}
	link, err := fileChain.GetLink(position)
	if err != nil || !link.Move.IsSource() || !link.Content.IsZero() {
		return chain.Violation{}, err
	}
	if hadMove, err := e.History.IsAncestor(link.Revision, oldTip); err != nil || !hadMove {
		return chain.Violation{}, err
	}
	if hasMove, err := e.History.IsAncestor(link.Revision, step.commit); err != nil || hasMove {
		return chain.Violation{}, err
	}
	return chain.Violation{Cause: chain.CauseBehind, Link: new(fileChain.Record.Head)}, nil
}
