package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// MatchesRegistration reports whether the history of tip belongs to the unpushed branch that was registered.
// A clone can delete a branch and reuse its name without the server's knowledge.
func MatchesRegistration(rules chain.Rules, registered chain.Branch, tip oid.ID) (bool, error) {
	return NewEvaluation(rules, chain.Push{}).matchesRegistration(registered, tip)
}

func (e *Evaluation) matchesRegistration(registered chain.Branch, tip oid.ID) (bool, error) {
	scope, exists, err := e.GetScope(registered.Scope)
	if err != nil || !exists || scope.IsArchived {
		return false, err
	}
	forkPoint, err := e.FindFirstParentAncestor(tip, e.IsAccepted)
	if err != nil || forkPoint.IsZero() {
		return false, err
	}
	if tip == registered.Base || forkPoint == registered.Base {
		return true, nil
	}
	if isChecked, err := e.IsCheckedInScope(forkPoint, scope); err != nil || !isChecked {
		return false, err
	}
	// The newest pushed ancestor of a branch is past its fork point if the branch has merged it.
	if hasBase, err := e.History.IsAncestor(registered.Base, tip); err != nil || !hasBase {
		return false, err
	}
	if hasAdvanced, err := e.History.IsAncestor(registered.Base, forkPoint); err != nil || !hasAdvanced {
		return true, err
	}
	choices, err := e.listScopeChoices(forkPoint)
	if err != nil {
		return false, err
	}
	isShared, err := sets.ContainsMatch(choices, func(name string) (bool, error) {
		other, _, err := e.GetScope(name)
		if err != nil || name == scope.Name {
			return false, err
		}
		return e.IsCheckedInScope(forkPoint, other)
	})
	return !isShared, err
}
