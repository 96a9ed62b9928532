package scope

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/plan/scope"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	listScopes := invocation.WithResult(a, renderScopes, func(ctx context.Context, clone *workspace.Workspace, _ []string) (ScopesResult, error) {
		return ListScopes(ctx, clone.Repo, clone.Server)
	})
	command := &cobra.Command{Use: "scope", Short: "List and manage scopes: sets of branches that share locks", Args: cobra.NoArgs, RunE: listScopes}
	command.AddCommand(
		&cobra.Command{Use: "list", Short: "List the scopes", Args: cobra.NoArgs, RunE: listScopes},
		newScopeCreateCommand(a), newPatternsCommand(a), newArchiveCommand(a),
	)
	return command
}

func renderScopes(w *output.TextWriter, result ScopesResult) {
	for _, scope := range result.Scopes {
		marker, state := " ", ""
		if scope.Name == result.Current {
			marker = "*"
		}
		if scope.Archived {
			state = ", archived"
		}
		w.Printf("%s %s\ttrunk %s%s", marker, scope.Name, scope.Trunk, state)
	}
}

func newScopeCreateCommand(a *invocation.Invocation) *cobra.Command {
	var trunk, startPoint string
	render := func(w *output.TextWriter, scope api.Scope) {
		w.Printf("Created scope %s with trunk %s.", scope.Name, scope.Trunk)
		w.PrintRemedy("Work there", advice.Run("git switch", scope.Trunk))
	}
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a scope with a new branch as its trunk",
		Args:  cobra.ExactArgs(1),
		RunE: invocation.WithResult(a, render, func(ctx context.Context, clone *workspace.Workspace, arguments []string) (api.Scope, error) {
			return CreateScope(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter, arguments[0], trunk, startPoint)
		}),
	}
	command.Flags().StringVar(&trunk, "trunk", "", "name of the new `branch` (default NAME)")
	command.Flags().StringVar(&startPoint, "from", "", "`revision` or branch of the server to start at (default: the local branch of that name, or else your last pushed commit)")
	return command
}

func newArchiveCommand(a *invocation.Invocation) *cobra.Command {
	var isUndo bool
	command := &cobra.Command{
		Use:   "archive NAME",
		Short: "Make a scope refuse locks and pushes (admins only)",
		Args:  cobra.ExactArgs(1),
		RunE: invocation.WithResult(a, renderScopes, func(ctx context.Context, clone *workspace.Workspace, arguments []string) (ScopesResult, error) {
			scopes, err := clone.Server.ArchiveScope(ctx, api.ArchiveScopeRequest{Scope: arguments[0], Archived: !isUndo})
			return ScopesResult{ScopeList: scopes}, err
		}),
	}
	command.Flags().BoolVar(&isUndo, "undo", false, "reopen the scope")
	return command
}

func newPatternsCommand(a *invocation.Invocation) *cobra.Command {
	command := &cobra.Command{
		Use:   "patterns",
		Short: "List the name patterns that assign new branches to scopes",
		Args:  cobra.NoArgs,
		RunE: invocation.WithResult(a, renderPatterns, func(ctx context.Context, clone *workspace.Workspace, _ []string) (api.ScopeList, error) {
			result, err := ListScopes(ctx, clone.Repo, clone.Server)
			return result.ScopeList, err
		}),
	}
	editPatterns := func(edit func(patterns []api.ScopePattern, arguments []string) ([]api.ScopePattern, error)) invocation.RunFunc {
		return invocation.WithResult(a, renderPatterns, func(ctx context.Context, clone *workspace.Workspace, arguments []string) (api.ScopeList, error) {
			return EditPatterns(ctx, clone.Server, func(patterns []api.ScopePattern) ([]api.ScopePattern, error) { return edit(patterns, arguments) })
		})
	}
	command.AddCommand(&cobra.Command{
		Use:     "add PATTERN [SCOPE]",
		Short:   "Put matching new branches in SCOPE, or each in a scope of its own (admins only)",
		Example: "  git causal scope patterns add \"release/*\"",
		Args:    cobra.RangeArgs(1, 2),
		RunE:    editPatterns(scope.AddPattern),
	}, &cobra.Command{
		Use:   "remove PATTERN",
		Short: "Remove a pattern (admins only)",
		Args:  cobra.ExactArgs(1),
		RunE:  editPatterns(scope.RemovePattern),
	})
	return command
}

func renderPatterns(w *output.TextWriter, scopes api.ScopeList) {
	if len(scopes.Patterns) == 0 {
		w.Printf("There are no patterns: a new branch joins its parent's scope.")
	}
	for _, pattern := range scopes.Patterns {
		w.Printf("%s\t%s", pattern.Pattern, cmp.Or(pattern.Scope, "(a scope for each match)"))
	}
}
