package repo

import (
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/state"
)

// GetBranch returns a pushed branch, or one that the caller has registered.
func (s *Service) GetBranch(ctx context.Context, request Request, name string) (branch api.Branch, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.Branch, error) { return current.readBranch(getBranchRef(name)) })
}

func (s *session) readBranch(refName string) (api.Branch, error) {
	branch, err := s.findBranch(refName)
	reply := api.Branch{Name: state.GetBranchName(refName), Scope: branch.Scope}
	if ref, exists := s.keys.Ref(refName).Get(s.reader); exists {
		reply.Tip, reply.Namesake = ref.Tip.String(), s.findDivergedNamesake(reply.Name, branch.Scope)
	} else if !branch.Base.IsZero() {
		reply.Parent, reply.BaseRevision = branch.Parent, branch.Base.String()
	}
	return reply, err
}

// readBranchRecord returns a pushed branch, or else user's registration of refName.
func (s *session) readBranchRecord(reader state.Reader, refName, user string) (state.Branch, bool) {
	branch, exists := s.keys.Branch(refName).Get(reader)
	if exists && branch.Base.IsZero() {
		return branch, true
	}
	if registration, isRegistered := s.keys.Registration(refName, user).Get(reader); isRegistered {
		return registration, true
	}
	// A registration of state format 3 or older names no user, so only a lock shows whose it is.
	if exists {
		for file := range s.filterLocks(api.LockFilter{Scope: branch.Scope, Owner: user}, "") {
			if file.Lock.Branch == state.GetBranchName(refName) {
				return branch, true
			}
		}
	}
	return state.Branch{}, false
}

// RegisterBranch sets the scope of the caller's unpushed branch, so that it can take locks.
func (s *Service) RegisterBranch(ctx context.Context, request Request, body api.RegisterBranchRequest) (api.Branch, error) {
	if err := validateRefName(getBranchRef(body.Name)); err != nil {
		return api.Branch{}, err
	}
	substitute, isFound := s.objects.FindSubstitute(request.Repository)
	if !isFound {
		branch, err := evaluateRegistration(request, body, func(evaluate func(*session) error) error {
			return s.update(ctx, request, state.RoleWrite, evaluate)
		})
		if substitute, isFound = s.objects.FindSubstitute(request.Repository); !isFound || !diskspace.IsFull(err) {
			return branch, err
		}
	}
	evaluation, err := s.updateThroughPeer(ctx, substitute, remoteLockRequest{Request: request, Registration: &body})
	return evaluation.Branch, err
}

func evaluateRegistration(request Request, body api.RegisterBranchRequest, runUpdate updateFunc) (api.Branch, error) {
	refName := getBranchRef(body.Name)
	return runUpdateOnce(request, body, runUpdate, func(current *session) (api.Branch, error) {
		if branch, exists := current.keys.Branch(refName).Get(current.txn); !exists || !branch.Base.IsZero() {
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
	name := state.GetBranchName(refName)
	s.keys.Patterns().Require(s.txn)
	s.keys.FormerBranch(refName).Require(s.txn)
	body.Name = name
	scopeName, err := s.chooseScope(rules, body, base)
	if err != nil {
		return s.explainScopeChoice(name, err)
	}
	switch scope := s.requireScope(scopeName); {
	case scope.Name == "":
		return explain.RefuseUnknownBranch(name) // Only a push can create the scope.
	case scope.IsArchived:
		return explain.RefuseArchivedScope(scopeName)
	}
	s.keys.Registration(refName, s.request.Caller.Name).Put(s.txn, state.Branch{Scope: scopeName, Base: base, Parent: body.Parent})
	return nil
}

// deleteUnpushedRecords removes the caller's registration and the former scope of a branch that they create, and adds both to the read set.
func (s *session) deleteUnpushedRecords(refName string) {
	for _, key := range []state.Key[state.Branch]{s.keys.Registration(refName, s.request.Caller.Name), s.keys.FormerBranch(refName)} {
		if _, exists := key.Get(s.txn); exists {
			key.Delete(s.txn)
		}
	}
}

func (s *session) matchesPattern(reader state.Reader, branch string) bool {
	stored, _ := s.keys.Patterns().Get(reader)
	return slices.ContainsFunc(stored.Patterns, func(pattern api.ScopePattern) bool {
		isMatch, _ := path.Match(pattern.Pattern, branch) // SetPatterns checked the syntax.
		return isMatch
	})
}
