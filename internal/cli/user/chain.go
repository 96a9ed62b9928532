package user

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
	"causal.example/causal/internal/git/filekey"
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
		if link.Content == "" && link.Move == nil {
			description += " (deleted)"
		}
		if move := link.Move; move != nil && len(move.From) > 0 {
			description += " (moved from " + explain.FormatList(move.From) + ")"
		} else if move != nil && len(move.To) > 0 {
			description += " (moved to " + explain.FormatList(move.To) + ")"
		}
		if link.Void {
			w.printf("  retracted\t%s", description)
			continue
		}
		w.printf("  %s\t%s", label, description)
		label = ""
	}
	for _, commit := range result.Earlier {
		description := fmt.Sprintf("revision %s by %s, %s", commit.Revision, commit.Author, humanize.Time(commit.Time))
		if commit.Path != result.Path {
			description += ", as " + commit.Path
		}
		w.printf("  %s\t%s: %s", label, description, commit.Subject)
		label = ""
	}
	switch {
	case len(result.Earlier) == artist.MaxEarlierCommits:
		last := result.Earlier[len(result.Earlier)-1]
		w.printf("See older edits:  git log --follow %s -- %s", last.Revision, explain.QuotePathspecs(last.Path))
	case len(result.Earlier) > 0:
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

// maxDescribedRescueCount is the number of rescued files up to which each is described.
const maxDescribedRescueCount = 5

func renderRescue(w *textWriter, result artist.RescueResult) {
	if len(result.Files) == 0 {
		w.printf("Nothing to rescue: none of your edits conflicts.")
		return
	}
	if len(result.Files) > maxDescribedRescueCount {
		renderRescueSummary(w, result)
	} else {
		renderRescuedFiles(w, result)
	}
	if result.OriginalRevision != "" {
		w.printf("Your commits from before the rebase are saved there too, as revision %s.", result.OriginalRevision)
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

func renderRescuedFiles(w *textWriter, result artist.RescueResult) {
	for _, file := range result.Files {
		w.printf("%s", file.Path)
		w.printf("  your version:\trevision %s on branch %s, on the server", result.Revision, result.Branch)
		if file.Head != nil && (!file.Head.IsBase || file.Head.Content != "") {
			w.printf("  latest version:\t%s", describeLink(*file.Head))
		}
	}
}

func renderRescueSummary(w *textWriter, result artist.RescueResult) {
	var paths, sources []string
	for _, file := range result.Files {
		paths = append(paths, file.Path)
		if file.Head != nil && !file.Head.IsBase {
			sources = append(sources, file.Head.Author+" on branch "+file.Head.Branch)
		}
	}
	w.printf("Set aside %d files: %s", len(paths), explain.FormatList(paths))
	w.printf("  your versions:\trevision %s on branch %s, on the server", result.Revision, result.Branch)
	if slices.Sort(sources); len(sources) > 0 {
		w.printf("  latest versions:\tby %s", explain.FormatList(slices.Compact(sources)))
	}
}

// listRescuedPaths omits the sidecars of the selected files, which go with those.
func listRescuedPaths(result artist.RescueResult, isSelected func(artist.RescuedFile) bool) []string {
	var paths []string
	isListed := map[filekey.Key]bool{}
	for _, file := range result.Files {
		if isSelected(file) {
			paths, isListed[filekey.FromPath(file.Path)] = append(paths, file.Path), true
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(path))
		return isSidecar && isListed[owner]
	})
}
