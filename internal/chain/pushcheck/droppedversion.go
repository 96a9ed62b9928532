package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// requireDroppedVersion adds a file to the read set if a merge drops a version that another scope has made of it.
// That is allowed only while the version is no link, and a concurrent cherry-pick can make it the head.
func (e *Evaluation) requireDroppedVersion(step *step, fileChain *chain.FileChain, change fileChange) error {
	if len(step.uncheckedParents) == 0 {
		return nil
	}
	isDropped, err := sets.ContainsMatch(change.parents, func(parent chain.Snapshot) (bool, error) {
		if parent.HasSameContent(change.result) || !slices.Contains(step.uncheckedParents, parent.Commit) {
			return false, nil
		}
		origin, err := e.FindOrigin(parent.Commit, step.scope)
		if err != nil {
			return false, err
		}
		isInherited, err := sets.ContainsMatch(origin.ForkPoints, func(fork oid.ID) (bool, error) {
			atFork, err := e.ReadSnapshot(fork, change.key)
			return atFork.HasSameContent(parent), err
		})
		return !isInherited, err
	})
	if isDropped {
		e.readSet.Add(fileChain.File)
	}
	return err
}
