package artist

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gittransfer"
)

// ScopesResult is the result of the scope commands.
type ScopesResult struct {
	// Current is the scope of the current branch, or "" if that is ambiguous.
	Current string `json:"current"`
	api.ScopeList
}

// ListScopes returns the repository's scopes and name patterns.
func (s *Session) ListScopes(ctx context.Context) (ScopesResult, error) {
	scopes, _, err := s.server.ListScopes(ctx)
	if err != nil || len(scopes.Scopes) == 0 {
		return ScopesResult{ScopeList: scopes}, err
	}
	branch, _, err := s.findBranch(ctx)
	if api.GetCode(err) == api.CodeAmbiguousScope {
		err = nil
	}
	return ScopesResult{Current: branch.Scope, ScopeList: scopes}, err
}

// CreateScope creates a scope by pushing its trunk, a branch that the server does
// not have yet. trunk defaults to name. startPoint defaults to the local branch
// trunk, or else to the base revision, which publishes nothing.
func (s *Session) CreateScope(ctx context.Context, name, trunk, startPoint string) (api.Scope, error) {
	scope := api.Scope{Name: name, Trunk: cmp.Or(trunk, name)}
	scopes, _, err := s.server.ListScopes(ctx)
	if err != nil {
		return scope, err
	}
	if slices.ContainsFunc(scopes.Scopes, func(other api.Scope) bool { return other.Name == name }) {
		return scope, refuse(api.CodeConflict, "Scope "+explain.FormatName(name)+" already exists.", "List the scopes:  git causal scope list")
	}
	if existing, _, err := s.server.GetBranch(ctx, scope.Trunk); !isUnpushedBranch(existing, err) {
		return scope, cmp.Or(err, error(refuse(api.CodeConflict,
			"Branch "+existing.Name+" is already in scope "+existing.Scope+", and a branch never changes scope.",
			"Name a new branch as the trunk:  git causal scope create "+explain.QuotePaths(name)+" --trunk BRANCH")))
	}
	commit, err := s.repo.ResolveCommit(ctx, cmp.Or(startPoint, api.BranchRefPrefix+scope.Trunk))
	if err != nil {
		return scope, err
	}
	isLocalBranch := startPoint == "" && !commit.IsZero()
	if startPoint == "" {
		commit = cmp.Or(commit, s.repo.SharedBase)
	}
	if commit.IsZero() {
		return scope, refuse(CodeUsage, "There is no commit "+explain.FormatName(cmp.Or(startPoint, "HEAD"))+" to start the scope at.")
	}
	if _, err := s.push(ctx, gittransfer.PushRequest{Commit: commit, Ref: api.BranchRefPrefix + scope.Trunk, Options: []string{api.PushOptionScope + "=" + name}}); err != nil {
		return scope, err
	}
	if isLocalBranch {
		reportRecordFailure(s.reporter, gittransfer.RecordPush(ctx, s.repo, scope.Trunk, commit))
		return scope, nil
	}
	return scope, s.fetchCommits(ctx, []string{scope.Trunk}, nil)
}

// EditPatterns replaces the name patterns by what edit makes of them.
func (s *Session) EditPatterns(ctx context.Context, edit func([]api.ScopePattern) ([]api.ScopePattern, error)) (api.ScopeList, error) {
	scopes, _, err := s.server.ListScopes(ctx)
	if err != nil {
		return scopes, err
	}
	patterns, err := edit(slices.Clone(scopes.Patterns))
	if err != nil {
		return scopes, err
	}
	return s.server.SetPatterns(ctx, api.SetPatternsRequest{Patterns: patterns, Expected: scopes.Patterns})
}

// ArchiveScope archives a scope, or reopens it.
func (s *Session) ArchiveScope(ctx context.Context, name string, isArchived bool) (api.ScopeList, error) {
	return s.server.ArchiveScope(ctx, api.ArchiveScopeRequest{Scope: name, Archived: isArchived})
}
