package scopes

import (
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// GetBranch returns a pushed branch, or one that the caller has registered.
func (s *Service) GetBranch(ctx context.Context, request evaluation.Request, name string) (branch api.Branch, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.Branch, error) {
		return ReadBranch(current, refname.GetBranchRef(name))
	})
}

// ReadBranch describes a pushed branch, or one that the caller has registered.
func ReadBranch(current *evaluation.Session, refName string) (api.Branch, error) {
	branch, err := current.FindBranch(refName)
	reply := api.Branch{Name: state.GetBranchName(refName), Scope: branch.Scope}
	if ref, exists := current.Keys.Ref(refName).Get(current.Reader); exists {
		reply.Tip, reply.Namesake = ref.Tip.String(), FindDivergedNamesake(current, reply.Name, branch.Scope)
	} else if !branch.Base.IsZero() {
		reply.Parent, reply.BaseRevision = branch.Parent, branch.Base.String()
	}
	return reply, err
}

// RegisterBranch writes the caller's registration of the unpushed branch refName. It needs a current view.
func RegisterBranch(current *evaluation.Session, refName string, body api.RegisterBranchRequest) error {
	if !current.IsCurrent() {
		return evaluation.ErrNeedsCurrentView // The choice of scope reads more than a read set can hold.
	}
	rules, objects, err := current.OpenRules(nil)
	if err != nil {
		return err
	}
	base, err := objects.ResolveBase(body.BaseRevision)
	if err != nil {
		return err
	}
	if base.IsZero() {
		return api.Refusef(api.CodeInvalid, "Registering a branch needs its base revision.")
	}
	name := state.GetBranchName(refName)
	current.Keys.Patterns().Require(current.Txn)
	current.Keys.FormerBranch(refName).Require(current.Txn)
	body.Name = name
	scopeName, err := ChooseScope(current, rules, body, base)
	if err != nil {
		return explainScopeChoice(current, name, err)
	}
	switch scope := current.RequireScope(scopeName); {
	case scope.Name == "":
		return explain.RefuseUnknownBranch(name) // Only a push can create the scope.
	case scope.IsArchived:
		return explain.RefuseArchivedScope(scopeName)
	}
	current.Keys.Registration(refName, current.Request.Caller.Name).Put(current.Txn, state.Branch{Scope: scopeName, Base: base, Parent: body.Parent})
	return nil
}

func matchesPattern(current *evaluation.Session, reader state.Reader, branch string) bool {
	stored, _ := current.Keys.Patterns().Get(reader)
	return slices.ContainsFunc(stored.Patterns, func(pattern api.ScopePattern) bool {
		isMatch, _ := path.Match(pattern.Pattern, branch) // SetPatterns checked the syntax.
		return isMatch
	})
}
