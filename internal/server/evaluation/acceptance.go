package evaluation

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// Every push asks whether any scope has accepted its commits, and a repository gains a scope with
// each release and each rescue. So a scope's commits are indexed, and only the few scopes without that
// index are asked: the default one, those that began with a long history, and those of state format 1.

// FindAcceptance implements chain.Ledger.
func (l Ledger) FindAcceptance(commit oid.ID) (isAccepted bool, candidates []chain.Scope, err error) {
	if l.unindexedScopes == nil {
		l.unindexedScopes = []state.Scope{}
		for scope := range l.Keys.Scopes().Scan(l.View) {
			l.hasIndexedScopes = l.hasIndexedScopes || scope.IsIndexed
			if !scope.IsIndexed {
				l.unindexedScopes = append(l.unindexedScopes, scope)
			}
		}
	}
	if l.hasIndexedScopes {
		if _, isAccepted := l.Keys.Acceptance(commit).Get(l.Reader); isAccepted {
			return true, nil, nil
		}
	}
	for _, scope := range l.unindexedScopes {
		candidates = append(candidates, l.convertScope(scope))
	}
	return false, candidates, nil
}
