package restore

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/plan/restore"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options restore.Options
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
	command.RunE = invocation.WithResult(a, renderRestore,
		func(ctx context.Context, clone *workspace.Workspace, arguments []string) (Result, error) {
			options.Revision, options.Paths = arguments[0], arguments[1:]
			return newRestorer(clone.Repo, clone.Server, clone.Store, clone.Reporter).Restore(ctx, options)
		})
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace the later edits that the version lacks, and a GUID")
	command.Flags().BoolVar(&options.KeepGUID, "keep-guid", false, "keep the current sidecar if that of the version has another GUID")
	command.Flags().StringVar(&options.Destination, "to", "", "write the version of one file to this `path`")
	command.Flags().BoolVar(&options.KeepBoth, "keep-both", false, "restore even if that leaves one asset or GUID at two paths")
	return command
}

func renderRestore(w *output.TextWriter, result Result) {
	w.PrintLocks("Locked", result.Locks)
	for _, file := range result.Files[:min(len(result.Files), output.MaxListedItems)] {
		switch {
		case file.IsDeleted:
			w.Printf("Deleted %s, as revision %s did", file.Path, result.Revision)
		case file.SourcePath != file.Path:
			w.Printf("Restored %s from %s of revision %s", file.Path, file.SourcePath, result.Revision)
		default:
			w.Printf("Restored %s from revision %s", file.Path, result.Revision)
		}
		omittedCount := max(0, len(file.Replaced)-output.MaxListedItems)
		for _, link := range slices.Backward(file.Replaced[omittedCount:]) {
			w.Printf("  This replaces %s", status.DescribeLink(link))
		}
		if omittedCount > 0 {
			w.Printf("  This replaces %s too.", english.Plural(omittedCount, "earlier edit", ""))
		}
	}
	if count := len(result.Files) - output.MaxListedItems; count > 0 {
		w.Printf("Restored %s more.", explain.FormatFileCount(count))
	}
	w.Printf("Nothing is committed yet. Check the result, and then submit it.")
}
