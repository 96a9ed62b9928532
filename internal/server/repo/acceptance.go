package repo

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// Every push asks whether any scope has accepted its commits, and a repository gains a scope with
// each release and each rescue. So a scope's commits are indexed, and only the few scopes without that
// index are asked: the default one, those that began with a long history, and those of state format 1.

// maxIndexedCommitCount is the number of new commits up to which a push creates indexed scopes.
const maxIndexedCommitCount = 20_000

func (l ledger) FindAcceptance(commit oid.ID) (isAccepted bool, candidates []chain.Scope, err error) {
	if l.unindexedScopes == nil {
		l.unindexedScopes = []state.Scope{}
		for scope := range l.keys.Scopes().Scan(l.view) {
			l.hasIndexedScopes = l.hasIndexedScopes || scope.IsIndexed
			if !scope.IsIndexed {
				l.unindexedScopes = append(l.unindexedScopes, scope)
			}
		}
	}
	if l.hasIndexedScopes {
		if _, isAccepted := l.keys.Acceptance(commit).Get(l.reader); isAccepted {
			return true, nil, nil
		}
	}
	for _, scope := range l.unindexedScopes {
		candidates = append(candidates, l.convertScope(scope))
	}
	return false, candidates, nil
}

func (s *session) writeNewScopes(plan *chain.Plan) {
	for _, scope := range plan.NewScopes {
		s.keys.Scope(scope.Name).Put(s.txn, state.Scope{
			Name: scope.Name, Trunk: state.BranchPrefix + scope.Trunk, Base: scope.Base, RecordsMoves: true, GroupsSidecars: true,
			IsIndexed: scope.Name != chain.DefaultScope && len(plan.NewCommits) <= maxIndexedCommitCount,
		})
	}
}

// writeAcceptances must follow writeNewScopes.
func (s *session) writeAcceptances(plan *chain.Plan) {
	isIndexed := func(branch chain.BranchPlan) bool {
		scope, _ := s.keys.Scope(branch.Scope).Get(s.reader)
		return scope.IsIndexed
	}
	if slices.ContainsFunc(plan.Branches, isIndexed) {
		for _, commit := range plan.NewCommits {
			s.keys.Acceptance(commit).Put(s.txn, state.Marker{})
		}
	}
}
