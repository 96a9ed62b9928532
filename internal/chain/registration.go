package chain

import "causal.example/causal/internal/git/oid"

// MatchesRegistration reports whether the history of tip belongs to the unpushed branch that was registered.
// A clone can delete a branch and reuse its name without the server's knowledge.
func (r Rules) MatchesRegistration(registered Branch, tip oid.ID) (bool, error) {
	return newEvaluation(r, Push{}).matchesRegistration(registered, tip)
}

func (e *evaluation) matchesRegistration(registered Branch, tip oid.ID) (bool, error) {
	scope, exists, err := e.getScope(registered.Scope)
	if err != nil || !exists || scope.IsArchived {
		return false, err
	}
	forkPoint, err := e.findFirstParentAncestor(tip, e.isAccepted)
	if err != nil || forkPoint.IsZero() {
		return false, err
	}
	if tip == registered.Base || forkPoint == registered.Base {
		return true, nil
	}
	if isChecked, err := e.isCheckedInScope(forkPoint, scope); err != nil || !isChecked {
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
	isShared, err := containsMatch(choices, func(name string) (bool, error) {
		other, _, err := e.getScope(name)
		if err != nil || name == scope.Name {
			return false, err
		}
		return e.isCheckedInScope(forkPoint, other)
	})
	return !isShared, err
}
