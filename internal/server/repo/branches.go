package repo

import (
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/storage/state"
)

// GetBranch returns a pushed or registered branch.
func (s *Service) GetBranch(ctx context.Context, request Request, name string) (branch api.Branch, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.Branch, error) { return current.readBranch(getBranchRef(name)) })
}

func (s *session) readBranch(refName string) (api.Branch, error) {
	branch, err := s.findBranch(refName)
	reply := api.Branch{Name: state.GetBranchName(refName), Scope: branch.Scope}
	if ref, exists := s.keys.Ref(refName).Get(s.reader); exists {
		reply.Tip = ref.Tip.String()
	}
	return reply, err
}

// RegisterBranch fixes the scope of an unpushed branch, so that it can take locks.
func (s *Service) RegisterBranch(ctx context.Context, request Request, body api.RegisterBranchRequest) (api.Branch, error) {
	refName := getBranchRef(body.Name)
	if err := validateRefName(refName); err != nil {
		return api.Branch{}, err
	}
	return updateOnce(ctx, s, request, state.RoleWrite, body, func(current *session) (api.Branch, error) {
		if _, exists := current.keys.Branch(refName).Get(current.txn); !exists {
			if err := current.registerBranch(refName, body); err != nil {
				return api.Branch{}, err
			}
		}
		return current.readBranch(refName)
	})
}

func (s *session) registerBranch(refName string, body api.RegisterBranchRequest) error {
	if !s.isCurrent() {
		return errNeedsCurrentView // The choice of scope reads more than a read set can hold.
	}
	rules, objects, err := s.openRules(nil)
	if err != nil {
		return err
	}
	base, err := objects.resolveBase(body.BaseRevision)
	if err != nil {
		return err
	}
	if base.IsZero() {
		return api.Refusef(api.CodeInvalid, "Registering a branch needs its base revision.")
	}
	name, parentScope := state.GetBranchName(refName), ""
	if body.Parent != "" && !s.matchesPattern(name) {
		parent, err := s.findBranch(getBranchRef(body.Parent))
		if err != nil {
			return err
		}
		parentScope = parent.Scope
	}
	scopeName, err := rules.ChooseScope(name, base, parentScope)
	if err != nil {
		return s.explainViolations(err)
	}
	switch scope := s.requireScope(scopeName); {
	case scope.Name == "":
		return explain.RefuseUnknownBranch(name) // Only a push can create the scope.
	case scope.IsArchived:
		return explain.RefuseArchivedScope(scopeName)
	}
	s.keys.Branch(refName).Put(s.txn, state.Branch{Scope: scopeName, Base: base})
	return nil
}

func (s *session) matchesPattern(branch string) bool {
	stored, _ := s.keys.Patterns().Get(s.txn)
	return slices.ContainsFunc(stored.Patterns, func(pattern api.ScopePattern) bool {
		isMatch, _ := path.Match(pattern.Pattern, branch) // SetPatterns checked the syntax.
		return isMatch
	})
}
