package chain

import (
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

type scopedCommit struct {
	commit oid.ID
	scope  string
}

// IsAccepted reports whether commit is in any scope.
func (r Rules) IsAccepted(commit oid.ID) (bool, error) {
	return newEvaluation(r, Push{}).isAccepted(commit)
}

func (e *evaluation) getScope(name string) (Scope, bool, error) {
	if scope, isCached := e.scopes[name]; isCached {
		return scope, true, nil
	}
	scope, exists, err := e.Ledger.GetScope(name)
	if exists {
		e.scopes[name] = scope
	}
	return scope, exists, err
}

// listScopes returns the stored and the new scopes in name order.
func (e *evaluation) listScopes() ([]Scope, error) {
	if e.sortedScopes != nil {
		return e.sortedScopes, nil
	}
	stored, err := e.Ledger.ListScopes()
	if err != nil {
		return nil, err
	}
	for _, scope := range stored {
		if _, isCached := e.scopes[scope.Name]; !isCached {
			e.scopes[scope.Name] = scope
		}
	}
	e.sortedScopes = slices.AppendSeq([]Scope{}, maps.Values(e.scopes))
	slices.SortFunc(e.sortedScopes, func(left, right Scope) int { return strings.Compare(left.Name, right.Name) })
	return e.sortedScopes, nil
}

// findScopeOfTrunk returns the name of the scope whose trunk is branch, or "".
// A push resolves all its branches before it creates a scope.
func (e *evaluation) findScopeOfTrunk(branch string) (string, error) {
	if e.scopesByTrunk == nil {
		scopes, err := e.listScopes()
		if err != nil {
			return "", err
		}
		e.scopesByTrunk = make(map[string]string, len(scopes))
		for _, scope := range slices.Backward(scopes) {
			e.scopesByTrunk[scope.Trunk] = scope.Name
		}
	}
	return e.scopesByTrunk[branch], nil
}

// putScope records a new scope or the new tip of a trunk.
func (e *evaluation) putScope(scope Scope) {
	e.scopes[scope.Name], e.sortedScopes = scope, nil
}

// isUnseen reports whether commit arrives with this push and no branch that was
// checked so far has it. Such a commit is in no scope.
func (e *evaluation) isUnseen(commit oid.ID) (bool, error) {
	if e.newCommits.contains(commit) {
		return false, nil
	}
	return e.History.IsNew(commit)
}

// isInScope reports whether a branch of scope ever had commit in its history.
func (e *evaluation) isInScope(commit oid.ID, scope Scope) (bool, error) {
	_, isInScope, err := e.getStanding(commit, scope)
	return isInScope, err
}

// isCheckedInScope reports whether commit is in scope with StandingChecked.
func (e *evaluation) isCheckedInScope(commit oid.ID, scope Scope) (bool, error) {
	standing, isInScope, err := e.getStanding(commit, scope)
	return isInScope && standing == StandingChecked, err
}

// getStanding returns the standing of commit, and whether it is in scope.
func (e *evaluation) getStanding(commit oid.ID, scope Scope) (Standing, bool, error) {
	if commit == scope.TrunkTip {
		return StandingChecked, true, nil
	}
	if standing, isAdded := e.standings[scopedCommit{commit, scope.Name}]; isAdded {
		return standing, true, nil
	}
	if isUnseen, err := e.isUnseen(commit); err != nil || isUnseen {
		return StandingUnchecked, false, err
	}
	if standing, isRecorded, err := e.Ledger.GetStanding(commit, scope.Name); err != nil || isRecorded {
		return standing, isRecorded, err
	}
	if isInBase, err := e.History.IsAncestor(commit, scope.Base); err != nil || !isInBase {
		return StandingUnchecked, false, err
	}
	return StandingChecked, true, nil
}

func (e *evaluation) addMembership(membership Membership) {
	e.standings[scopedCommit{membership.Commit, membership.Scope}] = membership.Standing
	e.plan.Memberships = append(e.plan.Memberships, membership)
}

func (e *evaluation) isAccepted(commit oid.ID) (bool, error) {
	if e.newCommits.contains(commit) {
		return true, nil
	}
	if isNew, err := e.History.IsNew(commit); err != nil || isNew {
		return false, err
	}
	isAccepted, scopes, err := e.Ledger.FindAcceptance(commit)
	if err != nil || isAccepted {
		return isAccepted, err
	}
	return containsMatch(scopes, func(scope Scope) (bool, error) { return e.isInScope(commit, scope) })
}

// listCommits returns the commits that tip reaches without passing one for
// which isBoundary is true. Parents precede children, and first parents precede
// other parents.
func (e *evaluation) listCommits(tip oid.ID, isBoundary func(oid.ID) (bool, error)) ([]oid.ID, error) {
	type frame struct {
		commit     oid.ID
		isExpanded bool
	}
	var commits []oid.ID
	visited := map[oid.ID]bool{}
	for stack := []frame{{commit: tip}}; len(stack) > 0; {
		top := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if top.isExpanded {
			commits = append(commits, top.commit)
		}
		if visited[top.commit] {
			continue
		}
		visited[top.commit] = true
		isExcluded, err := isBoundary(top.commit)
		if err != nil {
			return nil, err
		}
		if isExcluded {
			continue
		}
		commit, err := e.History.ReadCommit(top.commit)
		if err != nil {
			return nil, err
		}
		stack = append(stack, frame{top.commit, true})
		for _, parent := range slices.Backward(commit.Parents) {
			stack = append(stack, frame{commit: parent})
		}
	}
	return commits, nil
}

// findFirstParentAncestor returns the nearest commit on the first-parent line
// of tip, tip included, for which isMatch is true, or oid.Zero.
func (e *evaluation) findFirstParentAncestor(tip oid.ID, isMatch func(oid.ID) (bool, error)) (oid.ID, error) {
	for current := tip; !current.IsZero(); {
		if found, err := isMatch(current); err != nil || found {
			return current, err
		}
		commit, err := e.History.ReadCommit(current)
		if err != nil || len(commit.Parents) == 0 {
			return oid.Zero, err
		}
		current = commit.Parents[0]
	}
	return oid.Zero, nil
}

// selectMatches returns the values for which isMatch is true.
func selectMatches[T any](values []T, isMatch func(T) (bool, error)) ([]T, error) {
	var matches []T
	for _, value := range values {
		found, err := isMatch(value)
		if err != nil {
			return nil, err
		}
		if found {
			matches = append(matches, value)
		}
	}
	return matches, nil
}
