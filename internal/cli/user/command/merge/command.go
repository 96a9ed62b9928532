// Package merge is "git causal merge".
package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/merging"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options merge.Options
	command := &cobra.Command{
		Use:   "merge [BRANCH | COMMIT]",
		Short: "Merge a branch, keeping the later edit of each file",
		Long: `Merge a branch of the server, keeping the later edit of each file.

It takes the locks that a merge from another scope needs, and corrects unpushed
merges that Git has made. Without BRANCH it merges the current branch's new commits.
COMMIT is a full commit id, for work whose branch is deleted. It pushes nothing.`,
		Args: cobra.MaximumNArgs(1),
		RunE: invocation.WithResult(a, renderMerge, func(ctx context.Context, clone *workspace.Workspace, arguments []string) (merging.MergeResult, error) {
			if len(arguments) > 0 {
				options.Source = arguments[0]
			}
			return merging.NewMerger(clone.Repo, clone.Server, clone.Store, clone.Reporter).Merge(ctx, options)
		}),
	}
	command.Flags().BoolVar(&options.Squash, "squash", false, "make one commit that has a single parent")
	command.Flags().StringArrayVar(&options.Ours, "ours", nil, "keep this branch's version of `path` if both edited it")
	command.Flags().StringArrayVar(&options.Theirs, "theirs", nil, "take the other branch's version of `path` if both edited it")
	return command
}

func renderMerge(w *output.TextWriter, result merging.MergeResult) {
	for _, outcome := range slices.Sorted(maps.Keys(result.PathsByOutcome)) {
		w.PrintPaths(outcome, result.PathsByOutcome[outcome])
	}
	w.PrintLocks("Locked", result.Locks)
	if result.Revision == "" {
		w.Printf("This branch already contains %s.", result.Source)
	} else {
		w.Printf("Merged %s as %s", result.Source, result.Revision)
	}
	if result.NextCommand != nil {
		w.PrintRemedy("Publish it", result.NextCommand)
	}
}
