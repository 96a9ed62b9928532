package resend

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options Options
	command := &cobra.Command{
		Use:   "resend [--all | --no-wait | --discard]",
		Short: "Repeat your pushes that the server has lost",
		Long: `Repeat your pushes that are missing after a restore from a backup or a provisional
push. Each is repeated with its original commits, and only if its branch is where
that push found it. A push that follows another user's waits: repeat the command after
their resend. Otherwise nothing is published, and your commits become unpushed work on
the local branch. Lost forced pushes, deletions, tags and retracts are listed with
their commands.

The original commits stay in this clone, under refs/causal/archived/.`,
		Args: cobra.NoArgs,
		RunE: invocation.WithResult(
			a,
			renderResend,
			func(ctx context.Context, clone *workspace.Workspace, _ []string) (Result, error) {
				return newSender(clone.Repo, clone.Server, clone.Store, clone.Reporter).Resend(ctx, options)
			},
		),
	}
	command.Flags().
		BoolVar(&options.IncludesOthers, "all", false, "treat other users' missing commits in this clone as yours")
	command.Flags().
		BoolVar(&options.Discards, "discard", false, "send nothing, and remove the missing commits from your branches")
	command.Flags().
		BoolVar(&options.SkipsWait, "no-wait", false, "make the pushes that wait for another user unpushed work")
	command.MarkFlagsMutuallyExclusive("all", "no-wait", "discard")
	return command
}

func renderResend(w *output.TextWriter, result Result) {
	if len(result.Repeated)+len(result.Remaining) == 0 {
		w.Printf("Nothing to resend: the server has every push that this clone has a record of.")
	}
	w.PrintLines(result.Describe())
}
