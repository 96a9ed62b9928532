package repo

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/storage/state"
)

// MaxScopePatterns is the limit on a repository's scope patterns.
const MaxScopePatterns = 256

func (s *session) findScope(name string) (state.Scope, error) {
	scope, exists := s.keys.Scope(name).Get(s.reader)
	if !exists {
		return scope, api.Refusef(api.CodeNotFound, "Scope %q does not exist.\nList the scopes:  git causal scope list", name)
	}
	return scope, nil
}

// ListScopes returns the repository's scopes and name patterns.
func (s *Service) ListScopes(ctx context.Context, request Request) (list api.ScopeList, isStale bool, err error) {
	return query(ctx, s, request, func(current *session) (api.ScopeList, error) { return current.readScopes(), nil })
}

func (s *session) readScopes() api.ScopeList {
	stored, _ := s.keys.Patterns().Get(s.reader)
	list := api.ScopeList{Scopes: []api.Scope{}, Patterns: append([]api.ScopePattern{}, stored.Patterns...)}
	for scope := range s.keys.Scopes().Scan(s.view) {
		scope, _ = s.keys.Scope(scope.Name).Get(s.reader) // with this session's writes
		list.Scopes = append(list.Scopes, api.Scope{Name: scope.Name, Trunk: state.GetBranchName(scope.Trunk), Archived: scope.IsArchived})
	}
	return list
}

// readScopesAfterWrite needs a current view, because no read set covers the list of scopes.
func (s *session) readScopesAfterWrite() (api.ScopeList, error) {
	if !s.isCurrent() {
		return api.ScopeList{}, errNeedsCurrentView
	}
	return s.readScopes(), nil
}

// SetPatterns replaces the name patterns, which apply to branches created later.
func (s *Service) SetPatterns(ctx context.Context, request Request, body api.SetPatternsRequest) (api.ScopeList, error) {
	if len(body.Patterns) > MaxScopePatterns {
		return api.ScopeList{}, api.Refusef(api.CodeTooLarge, "The request has %d patterns; the limit is %d.", len(body.Patterns), MaxScopePatterns)
	}
	for _, pattern := range body.Patterns {
		if _, err := path.Match(pattern.Pattern, ""); err != nil || pattern.Pattern == "" {
			return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Pattern %q is not a glob such as release/*.", pattern.Pattern)
		}
		if err := chain.ValidateScopeName(cmp.Or(pattern.Scope, chain.DefaultScope)); err != nil {
			return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Pattern %q has an invalid scope: %v.", pattern.Pattern, err)
		}
	}
	return updateOnce(ctx, s, request, state.RoleAdmin, body, func(current *session) (api.ScopeList, error) {
		if stored, _ := current.keys.Patterns().Get(current.txn); body.Expected != nil && !slices.Equal(stored.Patterns, body.Expected) {
			return api.ScopeList{}, api.Refusef(api.CodeConflict, "Someone else has just changed the scope patterns. Nothing was changed.\nLook at them again:  git causal scope list")
		}
		current.keys.Patterns().Put(current.txn, state.ScopePatterns{Patterns: body.Patterns})
		current.appendAudit(api.AuditEntry{Action: ActionSetPatterns, Detail: fmt.Sprint(body.Patterns)})
		return current.readScopesAfterWrite()
	})
}

// ArchiveScope archives or reopens a scope. Its locks can still be released.
func (s *Service) ArchiveScope(ctx context.Context, request Request, body api.ArchiveScopeRequest) (api.ScopeList, error) {
	if body.Scope == chain.DefaultScope {
		return api.ScopeList{}, api.Refusef(api.CodeInvalid, "Scope %s cannot be archived.", chain.DefaultScope)
	}
	return updateOnce(ctx, s, request, state.RoleAdmin, body, func(current *session) (api.ScopeList, error) {
		scope, err := current.findScope(body.Scope)
		if err != nil {
			return api.ScopeList{}, err
		}
		if scope.IsArchived != body.Archived {
			scope.IsArchived = body.Archived
			current.requireScope(scope.Name)
			current.keys.Scope(scope.Name).Put(current.txn, scope)
			entry := api.AuditEntry{Action: ActionReopenScope, Scope: scope.Name}
			if body.Archived {
				entry.Action = ActionArchiveScope
			}
			current.appendAudit(entry)
		}
		return current.readScopesAfterWrite()
	})
}
