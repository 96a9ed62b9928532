package chain

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// origin describes the commits that one parent of a merge brings into a scope.
type origin struct {
	// isExternal is set if any of them come from another scope or an unrelated history.
	isExternal bool
	// scopes are the other scopes that have any of them.
	scopes []Scope
	// forkPoints are their parents in the scope, with oid.Zero for a root commit.
	forkPoints []oid.ID
}

// supersedesHead reports whether parent brings in content from outside the scope of step
// that was derived from the head, so that taking it discards nothing.
func (e *evaluation) supersedesHead(step *step, chain *fileChain, parent snapshot) (bool, error) {
	source, err := e.findOrigin(parent.commit, step.scope)
	if err != nil || !source.isExternal {
		return false, err
	}
	if isForked, err := e.forksMovedAsset(step, chain, parent); err != nil || isForked {
		return false, err
	}
	return e.isDerivedFromHead(step, chain, parent, source.scopes)
}

// forksMovedAsset reports whether parent has a file at a path whose asset was moved away, and lacks the destination
// that step keeps. All deletes have the same content, so the other scope's chain cannot show that it lacks this move.
func (e *evaluation) forksMovedAsset(step *step, chain *fileChain, parent snapshot) (bool, error) {
	if parent.isAbsent() || !chain.record.HasMoves {
		return false, nil
	}
	head := chain.record.Head
	current, err := e.NewMoveFinder().FindMove(chain.file, head)
	if err != nil || current.Count == 0 {
		return false, err
	}
	hasAnyPath := func(commit oid.ID, paths []string) (bool, error) {
		return containsMatch(paths, func(path string) (bool, error) {
			at, err := e.readSnapshot(commit, filekey.FromPath(path))
			return !at.isAbsent(), err
		})
	}
	if isKept, err := hasAnyPath(step.commit, current.Paths); err != nil || !isKept {
		return false, err
	}
	if head.Move.IsSource() {
		move, err := e.readMove(chain, head)
		if err != nil {
			return false, err
		}
		for _, first := range move.ListDestinations(head.Move.MoveRole) {
			current.Paths = append(current.Paths, first.Path)
		}
	}
	hasMove, err := hasAnyPath(parent.commit, current.Paths)
	return !hasMove, err
}

// takesExternalContent reports whether a merge of parents that are all off-chain
// takes an unmergeable file from outside the scope. Positions cannot tell that from
// an old version of this scope, which a checked ancestor has.
func (e *evaluation) takesExternalContent(step *step, chain *fileChain, change fileChange) (bool, error) {
	var suppliers []snapshot
	for _, parent := range change.parents {
		if !parent.hasSameContent(change.result) {
			continue
		}
		if source, err := e.findOrigin(parent.commit, step.scope); err != nil || !source.isExternal {
			return false, err
		}
		suppliers = append(suppliers, parent)
	}
	if isUnmergeable, err := chain.isUnmergeable(change.listSnapshots()...); err != nil || !isUnmergeable {
		return false, err
	}
	isInherited, err := e.traceFile(step.scope, change.key, suppliers, func(at snapshot) (verdict, error) {
		if !at.hasSameContent(change.result) {
			return verdictSkip, nil
		}
		if standing, _, err := e.getStanding(at.commit, step.scope); err != nil || standing == StandingChecked {
			return verdictFound, err
		}
		return verdictContinue, nil
	})
	return !isInherited, err
}

// findOrigin describes the commits that parent has and scope lacks.
func (e *evaluation) findOrigin(parent oid.ID, scope Scope) (origin, error) {
	if source, isCached := e.origins[parent]; isCached {
		return source, nil
	}
	var source origin
	if parent.IsZero() {
		return source, nil
	}
	commits, err := e.listCommits(parent, func(commit oid.ID) (bool, error) {
		standing, isInScope, err := e.getStanding(commit, scope)
		// An earlier merge may have brought parent in without its content.
		if err != nil || isInScope && (commit != parent || standing == StandingChecked) {
			source.forkPoints = append(source.forkPoints, commit)
			return true, err
		}
		if source.isExternal = source.isExternal || e.incomingStandings[commit] != StandingChecked; !source.isExternal {
			source.isExternal, err = e.isAccepted(commit)
		}
		return false, err
	})
	if err != nil {
		return origin{}, err
	}
	hasRoot, err := containsMatch(commits, func(id oid.ID) (bool, error) {
		commit, err := e.History.ReadCommit(id)
		return len(commit.Parents) == 0, err
	})
	if err != nil {
		return origin{}, err
	}
	if hasRoot {
		source.forkPoints = append(source.forkPoints, oid.Zero)
	}
	if !source.isExternal {
		e.origins[parent] = source
		return source, nil
	}
	scopes, err := e.listScopes()
	if err != nil {
		return origin{}, err
	}
	source.scopes, err = selectMatches(scopes, func(other Scope) (bool, error) {
		if other.Name == scope.Name {
			return false, nil
		}
		return containsMatch(commits, func(commit oid.ID) (bool, error) { return e.isInScope(commit, other) })
	})
	e.origins[parent] = source
	return source, err
}

// isForkedAtHead reports whether all fork points of tip contain the head.
func (e *evaluation) isForkedAtHead(scope Scope, chain *fileChain, tip oid.ID) (bool, error) {
	source, err := e.findOrigin(tip, scope)
	if err != nil {
		return false, err
	}
	isAnyBehind, err := containsMatch(source.forkPoints, func(forkPoint oid.ID) (bool, error) {
		at, err := e.readSnapshot(forkPoint, chain.file.Key)
		if err != nil {
			return false, err
		}
		containsHead, err := chain.containsHead(at)
		return !containsHead, err
	})
	return !isAnyBehind, err
}
