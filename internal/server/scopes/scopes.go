package scopes

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// MaxScopePatterns is the limit on a repository's scope patterns.
const MaxScopePatterns = 256

// FindScope refuses a name that no scope has.
func FindScope(current *evaluation.Session, name string) (state.Scope, error) {
	scope, exists := current.Keys.Scope(name).Get(current.Reader)
	if !exists {
		return scope, api.Refusef(api.CodeNotFound, "Scope %q does not exist.\nList the scopes:  git causal scope list", name)
	}
	return scope, nil
}

// ListScopes returns the repository's scopes and name patterns.
func (s *Service) ListScopes(ctx context.Context, request evaluation.Request) (list api.ScopeList, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.ScopeList, error) { return readScopes(current), nil })
}

func readScopes(current *evaluation.Session) api.ScopeList {
	stored, _ := current.Keys.Patterns().Get(current.Reader)
	list := api.ScopeList{Scopes: []api.Scope{}, Patterns: append([]api.ScopePattern{}, stored.Patterns...)}
	for scope := range current.Keys.Scopes().Scan(current.View) {
		scope, _ = current.Keys.Scope(scope.Name).Get(current.Reader) // with this session's writes
		list.Scopes = append(list.Scopes, api.Scope{Name: scope.Name, Trunk: state.GetBranchName(scope.Trunk), Archived: scope.IsArchived})
	}
	return list
}

// readScopesAfterWrite needs a current view, because no read set covers the list of scopes.
func readScopesAfterWrite(current *evaluation.Session) (api.ScopeList, error) {
	if !current.IsCurrent() {
		return api.ScopeList{}, evaluation.ErrNeedsCurrentView
	}
	return readScopes(current), nil
}

// SetPatterns replaces the name patterns, which apply to branches created later.
func (s *Service) SetPatterns(ctx context.Context, request evaluation.Request, body api.SetPatternsRequest) (api.ScopeList, error) {
	if len(body.Patterns) > MaxScopePatterns {
		return api.ScopeList{}, api.Refusef(api.CodeTooLarge, "The request has %d patterns; the limit is %d.", len(body.Patterns), MaxScopePatterns)
	}
	for _, pattern := range body.Patterns {
		if _, err := path.Match(pattern.Pattern, ""); err != nil || pattern.Pattern == "" {
			return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Pattern %q is not a glob such as release/*.", pattern.Pattern)
		}
		if err := pushcheck.ValidateScopeName(cmp.Or(pattern.Scope, chain.DefaultScope)); err != nil {
			return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Pattern %q has an invalid scope: %v.", pattern.Pattern, err)
		}
	}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, body, func(current *evaluation.Session) (api.ScopeList, error) {
		if stored, _ := current.Keys.Patterns().Get(current.Txn); body.Expected != nil && !slices.Equal(stored.Patterns, body.Expected) {
			return api.ScopeList{}, api.Refusef(api.CodeConflict, "Someone else has just changed the scope patterns. Nothing was changed.\nLook at them again:  git causal scope list")
		}
		current.Keys.Patterns().Put(current.Txn, state.ScopePatterns{Patterns: body.Patterns})
		current.AppendAudit(api.AuditEntry{Action: evaluation.ActionSetPatterns, Detail: fmt.Sprint(body.Patterns)})
		return readScopesAfterWrite(current)
	})
}

// ArchiveScope archives or reopens a scope. Its locks can still be released.
func (s *Service) ArchiveScope(ctx context.Context, request evaluation.Request, body api.ArchiveScopeRequest) (api.ScopeList, error) {
	if body.Scope == chain.DefaultScope {
		return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Scope %s cannot be archived.", chain.DefaultScope)
	}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, body, func(current *evaluation.Session) (api.ScopeList, error) {
		scope, err := FindScope(current, body.Scope)
		if err != nil {
			return api.ScopeList{}, err
		}
		if scope.IsArchived != body.Archived {
			scope.IsArchived = body.Archived
			current.RequireScope(scope.Name)
			current.Keys.Scope(scope.Name).Put(current.Txn, scope)
			entry := api.AuditEntry{Action: evaluation.ActionReopenScope, Scope: scope.Name}
			if body.Archived {
				entry.Action = evaluation.ActionArchiveScope
			}
			current.AppendAudit(entry)
		}
		return readScopesAfterWrite(current)
	})
}
