package rescue

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/filekey"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "rescue [PATH...]",
		Short: "Save edits that can no longer land, and make the branch pushable",
		RunE: invocation.WithResult(a, renderRescue, func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			result, err := newRescuer(clone.Repo, clone.Server, clone.Store, clone.Reporter).Rescue(ctx, paths)
			result.SavedPaths = listRescuedPaths(result, func(file RescuedFile) bool { return file.IsSaved })
			result.KeptPaths = listRescuedPaths(result, func(file RescuedFile) bool { return file.IsKept })
			return result, err
		}),
	}
}

// maxDescribedRescueCount is the number of rescued files up to which each is described.
const maxDescribedRescueCount = 5

func renderRescue(w *output.TextWriter, result Result) {
	if len(result.Files) == 0 {
		w.Printf("Nothing to rescue: none of your edits conflicts.")
		return
	}
	if len(result.Files) > maxDescribedRescueCount {
		renderRescueSummary(w, result)
	} else {
		renderRescuedFiles(w, result)
	}
	if result.OriginalRevision != "" {
		w.Printf("Your commits from before the rebase are saved there too, as revision %s.", result.OriginalRevision)
	}
	w.PrintRemedy("Your other changes are intact. Continue with them", result.NextCommand)
	for _, source := range result.UnmergedBranches {
		w.PrintRemedy("Branch "+explain.FormatName(source)+" no longer counts as merged. Merge the rest of it", advice.Run("git causal merge", source))
	}
	if len(result.UnmergedBranches) > 0 {
		return
	}
	if len(result.KeptPaths) > 0 {
		w.PrintRemedy("Redo the edit on the latest version", advice.Run("git causal lock --wait", result.KeptPaths...))
	}
	if len(result.SavedPaths) > 0 {
		w.PrintRemedy("Or put your version back (asks before it replaces an edit)", explain.BuildRestoreCommand(result.Branch, result.SavedPaths...))
	}
}

func renderRescuedFiles(w *output.TextWriter, result Result) {
	for _, file := range result.Files {
		w.Printf("%s", file.Path)
		w.Printf("  your version:\trevision %s on branch %s, on the server", result.Revision, result.Branch)
		if file.Head != nil && (!file.Head.IsBase || file.Head.Content != "") {
			w.Printf("  latest version:\t%s", status.DescribeLink(*file.Head))
		}
	}
}

func renderRescueSummary(w *output.TextWriter, result Result) {
	var paths, sources []string
	for _, file := range result.Files {
		paths = append(paths, file.Path)
		if file.Head != nil && !file.Head.IsBase {
			sources = append(sources, file.Head.Author+" on branch "+file.Head.Branch)
		}
	}
	w.Printf("Set aside %d files: %s", len(paths), explain.FormatList(paths))
	w.Printf("  your versions:\trevision %s on branch %s, on the server", result.Revision, result.Branch)
	if slices.Sort(sources); len(sources) > 0 {
		w.Printf("  latest versions:\tby %s", explain.FormatList(slices.Compact(sources)))
	}
}

// listRescuedPaths omits the sidecars of the selected files, which go with those.
func listRescuedPaths(result Result, isSelected func(RescuedFile) bool) []string {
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
