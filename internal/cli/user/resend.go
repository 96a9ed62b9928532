package user

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newResendCommand() *cobra.Command {
	var options artist.ResendOptions
	command := &cobra.Command{
		Use:   "resend [--all | --discard]",
		Short: "Send your pushed commits again that the server has lost",
		Long: `Send your pushed commits again, with their LFS objects, that are missing after a
restore from a backup or a provisional push, and repeat your lost tags, forced
pushes and retracts. Then update your local branches.

The original commits stay in this clone, under refs/causal/archived/.`,
		Args: cobra.NoArgs,
		RunE: withResult(
			a,
			renderResend,
			func(ctx context.Context, session *artist.Session, _ []string) (artist.ResendResult, error) {
				return session.Resend(ctx, options)
			},
		),
	}
	command.Flags().
		BoolVar(&options.IncludesOthers, "all", false, "also send other users' missing commits that this clone has")
	command.Flags().
		BoolVar(&options.Discards, "discard", false, "send nothing, and remove the missing commits from your branches")
	command.MarkFlagsMutuallyExclusive("all", "discard")
	return command
}

func renderResend(w *textWriter, result artist.ResendResult) {
	if len(result.Branches)+len(result.Repeated)+len(result.Remaining) == 0 {
		w.printf("Nothing to resend: the server has every push that this clone has a record of.")
	}
	w.printLines(result.Repeated)
	for _, branch := range result.Branches {
		switch {
		case branch.SentCount > 0:
			w.printf("Commits sent to %s again: %d, as %s", branch.Branch, branch.SentCount, branch.Revision)
		case branch.Revision != "":
			w.printf("Pushed %s again, as %s", branch.Branch, branch.Revision)
		default:
			w.printf("Updated %s, and sent nothing. Its earlier commits are kept at %s", branch.Branch, branch.ArchivedRef)
		}
		if branch.OmittedCount > 0 {
			w.printf("Commits of %s that are still missing: %d. The clones that made them can resend them, "+
				"and this one keeps them at %s",
				branch.OmittedAuthors, branch.OmittedCount, branch.ArchivedRef)
		}
	}
	w.printLines(result.Remaining)
}
