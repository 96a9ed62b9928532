package user

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newRestoreCommand() *cobra.Command {
	var options artist.RestoreOptions
	command := &cobra.Command{
		Use:   "restore [--overwrite] [--to PATH] REVISION PATH...",
		Short: "Put an earlier, retracted or rescued version of a file back",
		Long: `Lock an asset at its current path, and give it and its sidecars the version of REVISION.
The result is an uncommitted change. git causal log lists a file's revisions.

If that version lacks a later edit, the command names the edit and needs --overwrite.
It follows only a live move with one destination. If another file may be the same
asset, it names that file and needs --to.`,
		Args: cobra.MinimumNArgs(2),
	}
	command.RunE = withResult(a, renderRestore,
		func(ctx context.Context, session *artist.Session, arguments []string) (artist.RestoreResult, error) {
			options.Revision, options.Paths = arguments[0], arguments[1:]
			return session.Restore(ctx, options)
		})
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace the later edits that the version lacks")
	command.Flags().StringVar(&options.Destination, "to", "", "write the version of one file to this `path`")
	command.Flags().BoolVar(&options.KeepBoth, "keep-both", false, "restore even if that leaves one asset or GUID at two paths")
	return command
}

func renderRestore(w *textWriter, result artist.RestoreResult) {
	w.printLocks("Locked", result.Locks)
	for _, file := range result.Files[:min(len(result.Files), maxListedItems)] {
		switch {
		case file.IsDeleted:
			w.printf("Deleted %s, as revision %s did", file.Path, result.Revision)
		case file.SourcePath != file.Path:
			w.printf("Restored %s from %s of revision %s", file.Path, file.SourcePath, result.Revision)
		default:
			w.printf("Restored %s from revision %s", file.Path, result.Revision)
		}
		if count := len(file.Replaced); count > 0 {
			w.printf("  This replaces %s", describeLink(file.Replaced[count-1]))
		}
	}
	if count := len(result.Files) - maxListedItems; count > 0 {
		w.printf("Restored %s more.", explain.FormatFileCount(count))
	}
	w.printf("Nothing is committed yet. Check the result, and then submit it.")
}
