package edit

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "edit PATH...",
		Short: "Make files writable without locking them, as when you are offline",
		Args:  cobra.MinimumNArgs(1),
		RunE: invocation.WithResult(a, renderEdit, func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			return Edit(ctx, clone.Repo, clone.Server, clone.Store, paths)
		}),
	}
}

func renderEdit(w *output.TextWriter, result Result) {
	w.PrintPaths("Made writable", result.Paths)
	if len(result.UnlockedPaths) == 0 {
		return
	}
	if len(result.UnlockedPaths) < len(result.Paths) {
		w.PrintPaths("You have not locked", result.UnlockedPaths)
	}
	w.Printf("No lock was taken, so your edit cannot land if someone else edits the file first.")
	w.PrintRemedy("Before you submit, see what to lock", advice.Run("git causal status"))
}
