package retract

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/command/log"
	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/plan/retract"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/workspace"
)

// maxListedGroups bounds the revisions, and the causes, that the text of a retract lists. JSON has all.
const maxListedGroups = 5

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options retract.Options
	command := &cobra.Command{
		Use:   "retract [--branch BRANCH] [--user USER] [PATH...]",
		Short: "Void edits that will never land, so that nobody has to build on them",
		Long: `Void edits that will never land, so that nobody has to build on them.

One file alone voids its latest edit. Every other form voids all edits that match and
that the trunk lacks. The voided work stays on the server and can be restored.

  git causal retract Maps/Harbor.umap
  git causal retract --branch props --dry-run
  git causal retract --user alice --reason "left the studio" Maps`,
	}
	command.RunE = invocation.WithResult(a, renderRetract,
		func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			if command.Flags().Changed("reason") && strings.TrimSpace(options.Reason) == "" {
				return Result{}, explain.RefuseBlankReason()
			}
			for _, name := range []string{"branch", "user", "scope", "revision"} {
				// An unset variable in a script must not widen the selection.
				if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
					return Result{}, api.Refusef(refusal.CodeUsage, "The value of --%s is empty.", name)
				}
			}
			options.Paths = paths
			result, err := newRetractor(clone.Repo, clone.Server, clone.Store, clone.Reporter).Retract(ctx, options)
			if len(result.Kept) > 0 {
				a.ResultExitCode = invocation.GetExitCode(result.Kept[0].Code)
			}
			return result, err
		})
	flags := command.Flags()
	flags.StringVar(&options.Branch, "branch", "", "void the edits pushed to this `branch`, even a deleted one")
	flags.StringVar(&options.User, "user", "", "void the edits of this `user`")
	flags.StringVar(&options.Revision, "revision", "", "void this `revision` of one file, and all later edits")
	flags.StringVar(&options.Reason, "reason", "", "`text` for the audit log, required for another user's edits")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "show what would be voided, and change nothing")
	invocation.AddScopeFlag(command, &options.Scope)
	return command
}

func renderRetract(w *output.TextWriter, result Result) {
	switch {
	case len(result.Voided) > 0:
		renderVoidedEdits(w, result)
	case result.Chain != nil:
		log.RenderChain(w, log.ChainResult{Chain: *result.Chain, Freshness: result.Freshness})
	case len(result.Kept) == 0:
		w.Printf("Nothing to retract: no unlanded edit matches.")
	}
	for _, kept := range result.Kept[:min(len(result.Kept), maxListedGroups)] {
		for line := range strings.SplitSeq(kept.Message, "\n") {
			w.Printf("%s", line)
		}
	}
	if len(result.Kept) > maxListedGroups {
		w.Printf("More files were not retracted. The option --json lists them all.")
	}
}

func renderVoidedEdits(w *output.TextWriter, result Result) {
	paths := map[string]bool{}
	for _, edits := range result.Voided {
		for _, path := range edits.Paths {
			paths[path] = true
		}
	}
	verb := "Retracted"
	if result.IsDryRun {
		verb = "Would retract"
	}
	w.Printf("%s the edits of %s: %s",
		verb, explain.FormatFileCount(len(paths)), explain.FormatList(slices.Sorted(maps.Keys(paths))))
	newest := result.Voided[max(0, len(result.Voided)-maxListedGroups):]
	for _, edits := range slices.Backward(newest) {
		link := api.Link{Revision: edits.Revision, Author: edits.Author, Branch: edits.Branch, Time: edits.Time}
		w.Printf("  %s\t%s", explain.FormatFileCount(len(edits.Paths)), status.DescribeLink(link))
	}
	if count := len(result.Voided) - len(newest); count > 0 {
		w.Printf("  Older revisions: %d", count)
	}
	if result.IsDryRun {
		return
	}
	last := newest[len(newest)-1]
	w.Printf("The work stays on the server, and git causal log lists each file's revisions.")
	w.PrintRemedy("If you need a file back", explain.BuildRestoreCommand(last.Revision, last.Paths[0]))
}
