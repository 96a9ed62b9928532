package overlay

import (
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// PutStanding records the standing of a commit that the request adds to a scope.
func (o *Overlay) PutStanding(membership chain.Membership) {
	o.Standings[chain.ScopedCommit{Commit: membership.Commit, Scope: membership.Scope}] = membership.Standing
}

// IsAccepted reports whether commit is in any scope.
func IsAccepted(rules chain.Rules, commit oid.ID) (bool, error) {
	return New(rules).IsAccepted(commit)
}

// GetScope returns a stored or new scope, or false if it does not exist.
func (o *Overlay) GetScope(name string) (chain.Scope, bool, error) {
	if scope, isCached := o.Scopes[name]; isCached {
		return scope, true, nil
	}
	scope, exists, err := o.Ledger.GetScope(name)
	if exists {
		o.Scopes[name] = scope
	}
	return scope, exists, err
}

// ListScopes returns the stored and the new scopes in name order.
func (o *Overlay) ListScopes() ([]chain.Scope, error) {
	if o.sortedScopes != nil {
		return o.sortedScopes, nil
	}
	stored, err := o.Ledger.ListScopes()
	if err != nil {
		return nil, err
	}
	for _, scope := range stored {
		if _, isCached := o.Scopes[scope.Name]; !isCached {
			o.Scopes[scope.Name] = scope
		}
	}
	o.sortedScopes = slices.AppendSeq([]chain.Scope{}, maps.Values(o.Scopes))
	slices.SortFunc(o.sortedScopes, func(left, right chain.Scope) int { return strings.Compare(left.Name, right.Name) })
	return o.sortedScopes, nil
}

// FindScopeOfTrunk returns the name of the scope whose trunk is branch, or "".
// A push resolves all its branches before it creates a scope.
func (o *Overlay) FindScopeOfTrunk(branch string) (string, error) {
	if o.scopesByTrunk == nil {
		scopes, err := o.ListScopes()
		if err != nil {
			return "", err
		}
		o.scopesByTrunk = make(map[string]string, len(scopes))
		for _, scope := range slices.Backward(scopes) {
			o.scopesByTrunk[scope.Trunk] = scope.Name
		}
	}
	return o.scopesByTrunk[branch], nil
}

// PutScope records a new scope or the new tip of a trunk.
func (o *Overlay) PutScope(scope chain.Scope) {
	o.Scopes[scope.Name], o.sortedScopes = scope, nil
}

// isUnseen reports whether commit arrives with this push and no branch that was
// checked so far has it. Such a commit is in no scope.
func (o *Overlay) isUnseen(commit oid.ID) (bool, error) {
	if o.NewCommits.Contains(commit) {
		return false, nil
	}
	return o.History.IsNew(commit)
}

// IsInScope reports whether a branch of scope ever had commit in its history.
func (o *Overlay) IsInScope(commit oid.ID, scope chain.Scope) (bool, error) {
	_, isInScope, err := o.GetStanding(commit, scope)
	return isInScope, err
}

// IsCheckedInScope reports whether commit is in scope with StandingChecked.
func (o *Overlay) IsCheckedInScope(commit oid.ID, scope chain.Scope) (bool, error) {
	standing, isInScope, err := o.GetStanding(commit, scope)
	return isInScope && standing == chain.StandingChecked, err
}

// GetStanding returns the standing of commit, and whether it is in scope.
func (o *Overlay) GetStanding(commit oid.ID, scope chain.Scope) (chain.Standing, bool, error) {
	if commit == scope.TrunkTip {
		return chain.StandingChecked, true, nil
	}
	if standing, isAdded := o.Standings[chain.ScopedCommit{Commit: commit, Scope: scope.Name}]; isAdded {
		return standing, true, nil
	}
	if isUnseen, err := o.isUnseen(commit); err != nil || isUnseen {
		return chain.StandingUnchecked, false, err
	}
	if standing, isRecorded, err := o.Ledger.GetStanding(commit, scope.Name); err != nil || isRecorded {
		return standing, isRecorded, err
	}
	if isInBase, err := o.History.IsAncestor(commit, scope.Base); err != nil || !isInBase {
		return chain.StandingUnchecked, false, err
	}
	return chain.StandingChecked, true, nil
}

// IsAccepted reports whether commit is in any scope, or in o.NewCommits.
func (o *Overlay) IsAccepted(commit oid.ID) (bool, error) {
	if o.NewCommits.Contains(commit) {
		return true, nil
	}
	if isNew, err := o.History.IsNew(commit); err != nil || isNew {
		return false, err
	}
	isAccepted, scopes, err := o.Ledger.FindAcceptance(commit)
	if err != nil || isAccepted {
		return isAccepted, err
	}
	return sets.ContainsMatch(scopes, func(scope chain.Scope) (bool, error) { return o.IsInScope(commit, scope) })
}

// ListCommits returns the commits that tip reaches without passing one for
// which isBoundary is true. Parents precede children, and first parents precede
// other parents.
func (o *Overlay) ListCommits(tip oid.ID, isBoundary func(oid.ID) (bool, error)) ([]oid.ID, error) {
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
		commit, err := o.History.ReadCommit(top.commit)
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

// FindFirstParentAncestor returns the nearest commit on the first-parent line
// of tip, tip included, for which isMatch is true, or oid.Zero.
func (o *Overlay) FindFirstParentAncestor(tip oid.ID, isMatch func(oid.ID) (bool, error)) (oid.ID, error) {
	for current := tip; !current.IsZero(); {
		if found, err := isMatch(current); err != nil || found {
			return current, err
		}
		commit, err := o.History.ReadCommit(current)
		if err != nil || len(commit.Parents) == 0 {
			return oid.Zero, err
		}
		current = commit.Parents[0]
	}
	return oid.Zero, nil
}
