package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// mapNewCommitsToBranches returns, for each new commit on the first-parent line of one of branches that has a scope,
// one such branch. It prefers DefaultScope. The result is nil if no branch has to inherit its scope.
func (e *Evaluation) mapNewCommitsToBranches(branches []chain.BranchPlan) (map[oid.ID]*chain.BranchPlan, error) {
	var sources map[oid.ID]*chain.BranchPlan
	if !slices.ContainsFunc(branches, func(branch chain.BranchPlan) bool { return branch.Scope == "" }) {
		return sources, nil
	}
	sources = map[oid.ID]*chain.BranchPlan{}
	for _, isDefault := range []bool{true, false} {
		for index, branch := range branches {
			if branch.Scope == "" || (branch.Scope == chain.DefaultScope) != isDefault {
				continue
			}
			_, err := e.FindFirstParentAncestor(branch.NewTip, func(commit oid.ID) (bool, error) {
				if isAccepted, err := e.IsAccepted(commit); err != nil || isAccepted || sources[commit] != nil {
					return true, err
				}
				sources[commit] = &branches[index]
				return false, nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return sources, nil
}

// checkSharedCommits refuses branch, whose scope is inherited, if it forks from a commit that the same push adds to
// another scope. A hotfix of a release has the same history as a branch from which the release was cut.
func (e *Evaluation) checkSharedCommits(branch *chain.BranchPlan, sources map[oid.ID]*chain.BranchPlan) error {
	if len(sources) == 0 {
		return nil
	}
	forkPoint, err := e.FindFirstParentAncestor(branch.NewTip, func(commit oid.ID) (bool, error) {
		isAccepted, err := e.IsAccepted(commit)
		return isAccepted || sources[commit] != nil, err
	})
	source := sources[forkPoint]
	if err != nil || source == nil || source.Scope == branch.Scope || source.Scope == chain.DefaultScope {
		return err
	}
	return chain.NewRefusal(chain.Violation{
		Cause: chain.CauseAmbiguousScope, Branch: branch.Branch, OtherBranch: source.Branch, Commit: forkPoint,
		ScopeChoices: []string{source.Scope, branch.Scope},
	})
}
