package overlay

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// ClearOrigins empties the cache of FindOrigin, which is valid for one branch.
func (o *Overlay) ClearOrigins() { clear(o.origins) }

// Origin describes the commits that one parent of a merge brings into a scope.
type Origin struct {
	// IsExternal is set if any of them come from another scope or an unrelated history.
	IsExternal bool
	// Scopes are the other scopes that have any of them.
	Scopes []chain.Scope
	// ForkPoints are their parents in the scope, with oid.Zero for a root commit.
	ForkPoints []oid.ID
}

// FindOrigin describes the commits that parent has and scope lacks.
func (o *Overlay) FindOrigin(parent oid.ID, scope chain.Scope) (Origin, error) {
	if source, isCached := o.origins[parent]; isCached {
		return source, nil
	}
	var source Origin
	if parent.IsZero() {
		return source, nil
	}
	commits, err := o.ListCommits(parent, func(commit oid.ID) (bool, error) {
		standing, isInScope, err := o.GetStanding(commit, scope)
		// An earlier merge may have brought parent in without its content.
		if err != nil || isInScope && (commit != parent || standing == chain.StandingChecked) {
			source.ForkPoints = append(source.ForkPoints, commit)
			return true, err
		}
		if source.IsExternal = source.IsExternal || o.IncomingStandings[commit] != chain.StandingChecked; !source.IsExternal {
			source.IsExternal, err = o.IsAccepted(commit)
		}
		return false, err
	})
	if err != nil {
		return Origin{}, err
	}
	hasRoot, err := sets.ContainsMatch(commits, func(id oid.ID) (bool, error) {
		commit, err := o.History.ReadCommit(id)
		return len(commit.Parents) == 0, err
	})
	if err != nil {
		return Origin{}, err
	}
	if hasRoot {
		source.ForkPoints = append(source.ForkPoints, oid.Zero)
	}
	if !source.IsExternal {
		o.origins[parent] = source
		return source, nil
	}
	scopes, err := o.ListScopes()
	if err != nil {
		return Origin{}, err
	}
	source.Scopes, err = sets.SelectMatches(scopes, func(other chain.Scope) (bool, error) {
		if other.Name == scope.Name {
			return false, nil
		}
		return sets.ContainsMatch(commits, func(commit oid.ID) (bool, error) { return o.IsInScope(commit, other) })
	})
	o.origins[parent] = source
	return source, err
}
