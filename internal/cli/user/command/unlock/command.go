package unlock

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options Options
	var isAll bool
	command := &cobra.Command{
		Use:   "unlock {PATH... | --all}",
		Short: "Release locks without submitting",
		Args: func(_ *cobra.Command, paths []string) error {
			if isAll == (len(paths) > 0) {
				return errors.New("give either paths or --all")
			}
			return nil
		},
		RunE: invocation.WithResult(a, renderUnlock, func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			invocation.DelayFirstCollection()
			options.Paths = paths
			return newUnlocker(clone.Repo, clone.Server, clone.Store, clone.Reporter).Unlock(ctx, options)
		}),
	}
	command.Flags().BoolVar(&isAll, "all", false, "release all your locks in this branch's scope")
	command.Flags().BoolVarP(&options.Force, "force", "f", false,
		"release despite unpushed edits, also in your other working copies; as an admin, release another user's lock")
	command.Flags().StringVar(&options.Reason, "reason", "",
		"`text` for the holder and the audit log; required for another user's lock")
	return command
}

func renderUnlock(w *output.TextWriter, result Result) {
	w.PrintLocks("Unlocked", result.Released)
	w.PrintLocks("Queued the release of", result.Queued)
	if len(result.Released)+len(result.Queued) == 0 {
		w.Printf("Nothing to unlock.")
	}
	w.PrintLines(result.OtherScopeLocks.Describe())
	if result.IsOffline {
		w.Printf("%s", result.Describe())
	}
	if len(result.Queued) > 0 {
		w.Printf("Queued releases are sent by your next git causal command that reaches the server.")
	}
}
