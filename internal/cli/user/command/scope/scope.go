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
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/plan/scope"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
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
	var commit oid.ID
	if startPoint == "" {
		commit, err = repo.ResolveCommit(ctx, api.BranchRefPrefix+created.Trunk)
	} else {
		commit, err = branches.ResolveRevision(ctx, repo, server, reporter, startPoint)
	}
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
	if err := refuseUneditedCarries(ctx, repo, server, store, created, commit); err != nil {
		return created, err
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

// refuseUneditedCarries refuses to start the scope created at commit if that has a carry which a submit would withhold.
func refuseUneditedCarries(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, created api.Scope, commit oid.ID) error {
	carries, err := localcarry.ReadCarries(ctx, repo, server, store, api.Branch{}, commit)
	if err != nil {
		return err
	}
	isNeeded := carries.FindNeeded(func(key filekey.Key) bool { return carries.IsEdited[key] })
	files := carries.ListFiles(func(key filekey.Key) bool { return !isNeeded[key] })
	if len(files) == 0 {
		return nil
	}
	command := advice.Run("git causal scope create", created.Name)
	if created.Trunk != created.Name {
		command = command.With("--trunk", created.Trunk)
	}
	paths := sliceutil.MapSlice(files, func(file carry.File) string { return file.Path })
	return advice.Refuse(refusal.CodeUsage,
		"That commit has another branch's version of "+refusal.SummarizePaths(paths)+", which you took and have not edited. No scope was created.",
		advice.NewRemedy("Start at the last commit before you took it", command.With("--from", carries.Parent.String())))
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
