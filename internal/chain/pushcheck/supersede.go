package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// supersedesHead reports whether parent brings in content from outside the scope of step
// that was derived from the head, so that taking it discards nothing.
func (e *Evaluation) supersedesHead(step *step, fileChain *chain.FileChain, parent chain.Snapshot) (bool, error) {
	source, err := e.FindOrigin(parent.Commit, step.scope)
	if err != nil || !source.IsExternal {
		return false, err
	}
	if isForked, err := e.forksMovedAsset(step, fileChain, parent); err != nil || isForked {
		return false, err
	}
	return e.isDerivedFromHead(step, fileChain, parent, source.Scopes)
}

// forksMovedAsset reports whether parent has a file at a path whose asset was moved away, and lacks the destination
// that step keeps. All deletes have the same content, so the other scope's chain cannot show that it lacks this move.
func (e *Evaluation) forksMovedAsset(step *step, fileChain *chain.FileChain, parent chain.Snapshot) (bool, error) {
	if parent.IsAbsent() || !fileChain.Record.HasMoves {
		return false, nil
	}
	head := fileChain.Record.Head
	current, err := moves.NewMoveFinder(e.Rules).FindMove(fileChain.File, head)
	if err != nil || current.Count == 0 {
		return false, err
	}
	hasAnyPath := func(commit oid.ID, paths []string) (bool, error) {
		return sets.ContainsMatch(paths, func(path string) (bool, error) {
			at, err := e.ReadSnapshot(commit, filekey.FromPath(path))
			return !at.IsAbsent(), err
		})
	}
	if isKept, err := hasAnyPath(step.commit, current.Paths); err != nil || !isKept {
		return false, err
	}
	if head.Move.IsSource() {
		move, err := e.ReadMove(fileChain, head)
		if err != nil {
			return false, err
		}
		for _, first := range move.ListDestinations(head.Move.MoveRole) {
			current.Paths = append(current.Paths, first.Path)
		}
	}
	hasMove, err := hasAnyPath(parent.Commit, current.Paths)
	return !hasMove, err
}

// takesExternalContent reports whether a merge of parents that are all off-chain
// takes an unmergeable file from outside the scope. Positions cannot tell that from
// an old version of this scope, which a checked ancestor has.
func (e *Evaluation) takesExternalContent(step *step, fileChain *chain.FileChain, change fileChange) (bool, error) {
	var suppliers []chain.Snapshot
	for _, parent := range change.parents {
		if !parent.HasSameContent(change.result) {
			continue
		}
		if source, err := e.FindOrigin(parent.Commit, step.scope); err != nil || !source.IsExternal {
			return false, err
		}
		suppliers = append(suppliers, parent)
	}
	if isUnmergeable, err := fileChain.IsUnmergeable(change.listSnapshots()...); err != nil || !isUnmergeable {
		return false, err
	}
	isInherited, err := e.traceFile(step.scope, change.key, suppliers, func(at chain.Snapshot) (verdict, error) {
		if !at.HasSameContent(change.result) {
			return verdictSkip, nil
		}
		if standing, _, err := e.GetStanding(at.Commit, step.scope); err != nil || standing == chain.StandingChecked {
			return verdictFound, err
		}
		return verdictContinue, nil
	})
	return !isInherited, err
}

// isForkedAtHead reports whether all fork points of tip contain the head.
func (e *Evaluation) isForkedAtHead(scope chain.Scope, fileChain *chain.FileChain, tip oid.ID) (bool, error) {
	source, err := e.FindOrigin(tip, scope)
	if err != nil {
		return false, err
	}
	return e.IsHeadInAll(fileChain, source.ForkPoints...)
}
