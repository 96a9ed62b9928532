package user

import (
	"context"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newLogCommand() *cobra.Command {
	var scope string
	command := &cobra.Command{
		Use:   "log PATH",
		Short: "Show a file's edits across all branches, newest first",
		Args:  cobra.ExactArgs(1),
		RunE: withResult(a, renderChain, func(ctx context.Context, session *artist.Session, arguments []string) (artist.ChainResult, error) {
			return session.GetLog(ctx, arguments[0], scope)
		}),
	}
	addScopeFlag(command, &scope)
	return command
}

func renderChain(w *textWriter, result artist.ChainResult) {
	w.printf("%s in scope %s", result.Path, result.Scope)
	if result.IsOffline {
		w.printf("%s", result.Describe())
	}
	if lock := result.Lock; lock != nil {
		w.printf("Locked by %s on branch %s, %s.", lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
	}
	label := "latest"
	for _, link := range slices.Backward(result.Links) {
		description := describeLink(link)
		if link.IsBase {
			description = "revision " + link.Revision + ", after edits that needed no lock"
		}
		if link.Content == "" {
			description += " (deleted)"
		}
		if link.Void {
			w.printf("  retracted\t%s", description)
			continue
		}
		w.printf("  %s\t%s", label, description)
		label = ""
	}
	switch {
	case result.Base != nil && result.Base.Content != "":
		w.printf("  %s\trevision %s, the version before any edit", label, result.Base.Revision)
	case len(result.Links) == 0:
		w.printf("No edits are known.")
	}
}

func (a *application) newMergeCommand() *cobra.Command {
	var options artist.MergeOptions
	command := &cobra.Command{
		Use:   "merge [BRANCH]",
		Short: "Merge a branch, keeping the later edit of each file",
		Long: `Merge a branch of the server, keeping the later edit of each file.

It takes the locks that a merge from another scope needs, and corrects unpushed
merges that Git has made. Without BRANCH it merges the current branch's new commits.
It pushes nothing.`,
		Args: cobra.MaximumNArgs(1),
		RunE: withResult(a, renderMerge, func(ctx context.Context, session *artist.Session, arguments []string) (artist.MergeResult, error) {
			if len(arguments) > 0 {
				options.Source = arguments[0]
			}
			return session.Merge(ctx, options)
		}),
	}
	command.Flags().BoolVar(&options.Squash, "squash", false, "make one commit that has a single parent")
	command.Flags().StringArrayVar(&options.Ours, "ours", nil, "keep this branch's version of `path` if both edited it")
	command.Flags().StringArrayVar(&options.Theirs, "theirs", nil, "take the other branch's version of `path` if both edited it")
	return command
}

func renderMerge(w *textWriter, result artist.MergeResult) {
	for _, outcome := range slices.Sorted(maps.Keys(result.PathsByOutcome)) {
		w.printPaths(outcome, result.PathsByOutcome[outcome])
	}
	w.printLocks("Locked", result.Locks)
	if result.Revision == "" {
		w.printf("This branch already contains %s.", result.Source)
	} else {
		w.printf("Merged %s as %s", result.Source, result.Revision)
	}
	if result.NextCommand != "" {
		w.printf("Publish it:  %s", result.NextCommand)
	}
}

func (a *application) newRescueCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rescue [PATH...]",
		Short: "Save edits that can no longer land, and make the branch pushable",
		RunE: withResult(a, renderRescue, func(ctx context.Context, session *artist.Session, paths []string) (artist.RescueResult, error) {
			return session.Rescue(ctx, paths)
		}),
	}
}

// maxDescribedRescueCount is the number of rescued files that get more than their path.
const maxDescribedRescueCount = 10

func renderRescue(w *textWriter, result artist.RescueResult) {
	if len(result.Files) == 0 {
		w.printf("Nothing to rescue: none of your edits conflicts.")
		return
	}
	for index, file := range result.Files {
		if index >= maxDescribedRescueCount {
			w.printf("%s", file.Path)
			continue
		}
		w.printf("%s", file.Path)
		w.printf("  your version:\trevision %s on branch %s, on the server", result.Revision, result.Branch)
		if file.Head != nil && (!file.Head.IsBase || file.Head.Content != "") {
			w.printf("  latest version:\t%s", describeLink(*file.Head))
		}
	}
	w.printf("Your other changes are intact. Continue with them:  %s", result.NextCommand)
	for _, source := range result.UnmergedBranches {
		w.printf("Branch %s no longer counts as merged. Merge the rest of it:  git causal merge %s",
			explain.FormatName(source), explain.QuotePaths(source))
	}
	if len(result.UnmergedBranches) > 0 {
		return
	}
	if paths := listRescuedPaths(result, func(file artist.RescuedFile) bool { return file.IsKept }); len(paths) > 0 {
		w.printf("Redo the edit on the latest version:  git causal lock --wait %s", explain.QuotePaths(paths...))
	}
	if paths := listRescuedPaths(result, func(file artist.RescuedFile) bool { return file.IsSaved }); len(paths) > 0 {
		w.printf("Or put your version back (asks before it replaces an edit):  %s",
			explain.FormatRestoreCommand(result.Branch, paths...))
	}
}

// listRescuedPaths returns a placeholder instead of more paths than a command line should have.
func listRescuedPaths(result artist.RescueResult, isSelected func(artist.RescuedFile) bool) []string {
	var paths []string
	for _, file := range result.Files {
		if isSelected(file) {
			paths = append(paths, file.Path)
		}
	}
	if len(paths) > maxDescribedRescueCount {
		return []string{"PATH"}
	}
	return paths
}
