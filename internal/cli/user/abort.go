package user

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newAbortCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "abort",
		Short: "Cancel an unfinished merge, rebase, cherry-pick or revert, and keep your uncommitted edits",
		Args:  cobra.NoArgs,
		RunE: withResult(a, renderAbort, func(ctx context.Context, session *artist.Session, _ []string) (artist.AbortResult, error) {
			return session.Abort(ctx)
		}),
	}
}

func renderAbort(w *textWriter, result artist.AbortResult) {
	if result.Operation == "" {
		w.printf("No merge, rebase, cherry-pick or revert is unfinished.")
		return
	}
	w.printf("Canceled the git %s.", result.Operation)
	w.printLocks("Unlocked", result.Released)
	w.printLocks("Queued the release of", result.Queued)
	w.printLocks("Kept, for your edits, the lock of", result.KeptLocks)
	if result.Stash != "" {
		w.printPaths("Stashed", result.StashedPaths)
		w.printf("These changes belong to versions that this branch lacks, or to the canceled operation. \"git stash pop\" brings them back.")
	}
}
