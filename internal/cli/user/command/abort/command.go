package abort

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "abort",
		Short: "Cancel an unfinished merge, rebase, cherry-pick or revert, and keep your uncommitted edits",
		Args:  cobra.NoArgs,
		RunE: invocation.WithResult(a, renderAbort, func(ctx context.Context, clone *workspace.Workspace, _ []string) (Result, error) {
			return Abort(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter)
		}),
	}
}

func renderAbort(w *output.TextWriter, result Result) {
	if result.Operation == "" {
		w.Printf("No merge, rebase, cherry-pick or revert is unfinished.")
		return
	}
	w.Printf("Canceled the git %s.", result.Operation)
	w.PrintLocks("Unlocked", result.Released)
	w.PrintLocks("Queued the release of", result.Queued)
	w.PrintLocks("Kept, for your edits, the lock of", result.KeptLocks)
	if result.Stash != "" {
		w.PrintPaths("Stashed", result.StashedPaths)
		w.Printf("These changes belong to versions that this branch lacks, or to the canceled operation. \"git stash pop\" brings them back.")
	}
}
