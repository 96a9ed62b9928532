// Package scope is "git causal scope".
package scope

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/plan/scope"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
)

// ScopesResult is the result of the scope commands.
type ScopesResult struct {
	// Current is the scope of the current branch, or "" if that is ambiguous.
	Current string `json:"current"`
	api.ScopeList
}

// ListScopes returns the repository's scopes and name patterns.
func ListScopes(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection) (ScopesResult, error) {
	scopes, _, err := server.ListScopes(ctx)
	if err != nil || len(scopes.Scopes) == 0 {
		return ScopesResult{ScopeList: scopes}, err
	}
	branch, _, err := branches.FindBranch(ctx, repo, server)
	if api.GetCode(err) == api.CodeAmbiguousScope {
		err = nil
	}
	return ScopesResult{Current: branch.Scope, ScopeList: scopes}, err
}

// CreateScope creates a scope by pushing its trunk, a branch that the server does
// not have yet. trunk defaults to name. startPoint defaults to the local branch
// trunk, or else to the base revision, which publishes nothing.
func CreateScope(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, name, trunk, startPoint string,
) (api.Scope, error) {
	created := api.Scope{Name: name, Trunk: cmp.Or(trunk, name)}
	scopes, _, err := server.ListScopes(ctx)
	if err != nil {
		return created, err
	}
	existing, _, err := server.GetBranch(ctx, created.Trunk)
	if branches.IsUnpushedBranch(existing, err) {
		err = nil
	}
	if err := cmp.Or(scope.RefuseCreation(name, scopes.Scopes, existing), err); err != nil {
		return created, err
	}
	commit, err := repo.ResolveCommit(ctx, cmp.Or(startPoint, api.BranchRefPrefix+created.Trunk))
	if err != nil {
		return created, err
	}
	isLocalBranch := startPoint == "" && !commit.IsZero()
	if startPoint == "" {
		commit = cmp.Or(commit, repo.SharedBase)
	}
	if commit.IsZero() {
		return created, advice.Refuse(refusal.CodeUsage, "There is no commit "+explain.FormatName(cmp.Or(startPoint, "HEAD"))+" to start the scope at.")
	}
	request := gittransfer.PushRequest{Commit: commit, Ref: api.BranchRefPrefix + created.Trunk, Options: []string{api.PushOptionScope + "=" + name}}
	if _, err := push.NewPusher(repo, server, store, reporter).Push(ctx, request); err != nil {
		return created, err
	}
	if isLocalBranch {
		push.ReportRecordFailure(reporter, gittransfer.RecordPush(ctx, repo, created.Trunk, commit))
		return created, nil
	}
	return created, server.FetchCommits(ctx, []string{created.Trunk}, nil)
}

// EditPatterns replaces the name patterns by what edit makes of them.
func EditPatterns(ctx context.Context, server *connection.Connection, edit func([]api.ScopePattern) ([]api.ScopePattern, error)) (api.ScopeList, error) {
	scopes, _, err := server.ListScopes(ctx)
	if err != nil {
		return scopes, err
	}
	patterns, err := edit(slices.Clone(scopes.Patterns))
	if err != nil {
		return scopes, err
	}
	return server.SetPatterns(ctx, api.SetPatternsRequest{Patterns: patterns, Expected: scopes.Patterns})
}
