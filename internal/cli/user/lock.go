package user

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newLockCommand() *cobra.Command {
	var options artist.LockOptions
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
		RunE: withResult(a, renderLock, func(ctx context.Context, session *artist.Session, paths []string) (artist.LockResult, error) {
			options.Paths = paths
			if includesRelated {
				options.Related = artist.RelatedIncluded
			} else if omitsRelated {
				options.Related = artist.RelatedOmitted
			}
			return session.Lock(ctx, options)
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

func renderLock(w *textWriter, result artist.LockResult) {
	w.printPaths("Took the latest edit of", result.Synced)
	w.printLocks("Locked", result.Locks)
	if result.SkippedCount > 0 {
		w.printf("Skipped mergeable files, which need no lock: %d", result.SkippedCount)
	}
}

func (a *application) newUnlockCommand() *cobra.Command {
	var options artist.UnlockOptions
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
		RunE: withResult(a, renderUnlock, func(ctx context.Context, session *artist.Session, paths []string) (artist.UnlockResult, error) {
			options.Paths = paths
			return session.Unlock(ctx, options)
		}),
	}
	command.Flags().BoolVar(&isAll, "all", false, "release all your locks in this branch's scope")
	command.Flags().BoolVarP(&options.Force, "force", "f", false,
		"release despite unpushed edits, also in your other working copies; as an admin, release another user's lock")
	command.Flags().StringVar(&options.Reason, "reason", "",
		"`text` for the holder and the audit log; required for another user's lock")
	return command
}

func renderUnlock(w *textWriter, result artist.UnlockResult) {
	w.printLocks("Unlocked", result.Released)
	w.printLocks("Queued the release of", result.Queued)
	if len(result.Released)+len(result.Queued) == 0 {
		w.printf("Nothing to unlock.")
	}
	w.printLines(result.OtherScopeLocks.Describe())
	if result.IsOffline {
		w.printf("%s", result.Describe())
	}
	if len(result.Queued) > 0 {
		w.printf("Queued releases are sent by your next git causal command that reaches the server.")
	}
}

func (a *application) newEditCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "edit PATH...",
		Short: "Make files writable without locking them, as when you are offline",
		Args:  cobra.MinimumNArgs(1),
		RunE: withResult(a, renderEdit, func(ctx context.Context, session *artist.Session, paths []string) (artist.EditResult, error) {
			return session.Edit(ctx, paths)
		}),
	}
}

func renderEdit(w *textWriter, result artist.EditResult) {
	w.printPaths("Made writable", result.Paths)
	if len(result.UnlockedPaths) == 0 {
		return
	}
	if len(result.UnlockedPaths) < len(result.Paths) {
		w.printPaths("You have not locked", result.UnlockedPaths)
	}
	w.printf("No lock was taken, so your edit cannot land if someone else edits the file first.")
	w.printf("Before you submit, see what to lock:  git causal status")
}

func (a *application) newSubmitCommand() *cobra.Command {
	var options artist.SubmitOptions
	command := &cobra.Command{
		Use:   "submit [-m MESSAGE] [--land] [PATH...]",
		Short: "Commit, push and release your locks in one step",
		Long: `Push the current branch and release the locks of the pushed files.

With -m, first commit the changes to PATH, or all changes including new files.

An edit that "lock --sync" took from another branch is published only with your own
edit of it. --land publishes it unedited: that of PATH, or of every file that you hold.
A trunk also needs --land for another user's unlanded edit that stock Git has put into
your commits, as by a squash.`,
		RunE: withResult(a, renderSubmit, func(ctx context.Context, session *artist.Session, paths []string) (artist.SubmitResult, error) {
			options.Paths = paths
			result, err := session.Submit(ctx, options)
			if err == nil && result.Revision == "" {
				err = session.RefuseMissingWork(ctx)
			}
			return result, err
		}),
	}
	command.Flags().StringVarP(&options.Message, "message", "m", "", "commit first, with this `message`")
	command.Flags().BoolVar(&options.KeepLocks, "keep-locks", false, "push without releasing")
	command.Flags().BoolVar(&options.Land, "land", false, "also publish files that you took and left unedited")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "let a merge discard an edit")
	command.Flags().BoolVar(&options.OverwriteUnseen, "overwrite-unseen", false, "let an edit replace a version that you never had")
	return command
}

func renderSubmit(w *textWriter, result artist.SubmitResult) {
	if result.Revision == "" {
		w.printf("Nothing to submit on %s.", result.Branch)
	} else {
		w.printf("Submitted to %s as %s", result.Branch, result.Revision)
	}
	if len(result.Deleted) > 0 {
		w.printf("Deleted %s: %s", explain.FormatFileCount(len(result.Deleted)), explain.FormatList(result.Deleted))
	}
	// Without this line, a move would read as a loss.
	if len(result.Deleted) > 0 && len(result.Added) > 0 {
		w.printf("Added %s: %s", explain.FormatFileCount(len(result.Added)), explain.FormatList(result.Added))
	}
	w.printLocks("Unlocked", result.Released)
	w.printLocks("Queued the release of", result.Queued)
	w.printLocks("You still hold", result.Kept)
	w.printLines(result.Waiters.Describe())
}
