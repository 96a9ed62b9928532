// Package lock is "git causal lock".
package lock

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options commandline.LockOptions
	var includesRelated, omitsRelated bool
	command := &cobra.Command{
		Use:     "lock PATH...",
		Short:   "Lock files, directories or globs: all of them or none",
		Example: "  git causal lock --sync Maps/Harbor.umap \"Props/**/Crate*.uasset\"",
		Args: func(_ *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				return errors.New("give at least one file, directory or glob")
			}
			return nil
		},
		RunE: invocation.WithResult(a, renderLock, func(ctx context.Context, clone *workspace.Workspace, paths []string) (locking.LockResult, error) {
			invocation.DelayFirstCollection()
			options.Paths = paths
			if includesRelated {
				options.Related = commandline.RelatedIncluded
			} else if omitsRelated {
				options.Related = commandline.RelatedOmitted
			}
			return locking.NewLocker(clone.Repo, clone.Server, clone.Store, clone.Reporter).Lock(ctx, options)
		}),
	}
	command.Flags().BoolVar(&options.Sync, "sync", false, "first take the latest edit of each file")
	command.Flags().BoolVar(&options.Take, "take", false, "like --sync, even for a move, a delete, abandoned work or many files")
	command.Flags().BoolVar(&options.KeepBoth, "keep-both", false, "like --take, even if that leaves one asset at two paths")
	command.Flags().BoolVar(&includesRelated, "with-related", false,
		"like --sync; for a file of an unknown format, also take the assets that were added or changed with it")
	command.Flags().BoolVar(&omitsRelated, "without-related", false, "like --sync; leave those assets on their branch")
	command.MarkFlagsMutuallyExclusive("with-related", "without-related")
	command.Flags().BoolVar(&options.Wait, "wait", false, "queue for files that others hold; implies --sync")
	command.Flags().BoolVar(&options.Move, "move", false, "take over the locks that you hold in another working copy")
	command.Flags().DurationVar(&options.Timeout, "timeout", 0, "stop waiting after this `duration`, such as 10m; implies --wait")
	return command
}

func renderLock(w *output.TextWriter, result locking.LockResult) {
	w.PrintPaths("Took the latest edit of", result.Synced)
	w.PrintLocks("Locked", result.Locks)
	if result.SkippedCount > 0 {
		w.Printf("Skipped mergeable files, which need no lock: %d", result.SkippedCount)
	}
}
