package submit

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options commandline.SubmitOptions
	command := &cobra.Command{
		Use:   "submit [-m MESSAGE] [--land] [--wait] [PATH...]",
		Short: "Commit, push and release your locks in one step",
		Long: `Push the current branch and release the locks of the pushed files.

With -m, first commit the changes to PATH, or all changes including new files.

An edit that "lock --sync" took from another branch is published only with your own
edit of it. --land publishes it unedited: that of PATH, or of every file that you hold.
A trunk also needs --land for another user's unlanded edit that stock Git has put into
your commits, as by a squash.`,
		RunE: invocation.WithResult(a, renderSubmit, func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			options.Paths, options.Wait = paths, options.Wait || options.Timeout > 0
			result, err := newSubmitter(clone.Repo, clone.Server, clone.Store, clone.Reporter).Submit(ctx, options)
			if err == nil && result.Revision == "" {
				err = lostwork.NewDetector(clone.Repo, clone.Server, clone.Store, clone.Reporter).RefuseMissingWork(ctx)
			}
			return result, err
		}),
	}
	command.Flags().StringVarP(&options.Message, "message", "m", "", "commit first, with this `message`")
	command.Flags().BoolVar(&options.KeepLocks, "keep-locks", false, "push without releasing")
	command.Flags().BoolVar(&options.Land, "land", false, "also publish files that you took and left unedited")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "let a merge discard an edit")
	command.Flags().BoolVar(&options.OverwriteUnseen, "overwrite-unseen", false, "let an edit replace a version that you never had")
	command.Flags().BoolVar(&options.OverwriteGUIDs, "overwrite-guids", false, "let an asset lose its GUID, or share it with another")
	command.Flags().BoolVar(&options.Wait, "wait", false, "wait for the commit statuses that a rule requires")
	command.Flags().DurationVar(&options.Timeout, "timeout", 0, "stop waiting after this `duration`, such as 10m; implies --wait")
	return command
}

func renderSubmit(w *output.TextWriter, result Result) {
	if result.Revision == "" {
		w.Printf("Nothing to submit on %s.", result.Branch)
	} else {
		w.Printf("Submitted to %s as %s", result.Branch, result.Revision)
	}
	if len(result.Deleted) > 0 {
		w.Printf("Deleted %s: %s", explain.FormatFileCount(len(result.Deleted)), explain.FormatList(result.Deleted))
	}
	// Without this line, a move would read as a loss.
	if len(result.Deleted) > 0 && len(result.Added) > 0 {
		w.Printf("Added %s: %s", explain.FormatFileCount(len(result.Added)), explain.FormatList(result.Added))
	}
	w.PrintLocks("Unlocked", result.Released)
	w.PrintLocks("Queued the release of", result.Queued)
	w.PrintLocks("You still hold", result.Kept)
	w.PrintLines(result.Waiters.Describe())
}
