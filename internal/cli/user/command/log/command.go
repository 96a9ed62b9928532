package log

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var scope string
	command := &cobra.Command{
		Use:   "log PATH",
		Short: "Show a file's edits across all branches, newest first",
		Args:  cobra.ExactArgs(1),
		RunE: invocation.WithResult(a, RenderChain, func(ctx context.Context, clone *workspace.Workspace, arguments []string) (ChainResult, error) {
			return GetLog(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter, arguments[0], scope)
		}),
	}
	invocation.AddScopeFlag(command, &scope)
	return command
}

// RenderChain prints a file's holder and links.
func RenderChain(w *output.TextWriter, result ChainResult) {
	w.Printf("%s in scope %s", result.Path, result.Scope)
	if result.IsOffline {
		w.Printf("%s", result.Describe())
	}
	if lock := result.Lock; lock != nil {
		w.Printf("Locked by %s on branch %s, %s.", lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
	}
	label := "latest"
	for _, link := range slices.Backward(result.Links) {
		description := status.DescribeLink(link)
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
			w.Printf("  retracted\t%s", description)
			continue
		}
		w.Printf("  %s\t%s", label, description)
		label = ""
	}
	for _, commit := range result.Earlier {
		description := fmt.Sprintf("revision %s by %s, %s", commit.Revision, commit.Author, humanize.Time(commit.Time))
		if commit.Path != result.Path {
			description += ", as " + commit.Path
		}
		w.Printf("  %s\t%s: %s", label, description, commit.Subject)
		label = ""
	}
	switch {
	case len(result.Earlier) == MaxEarlierCommits:
		last := result.Earlier[len(result.Earlier)-1]
		w.PrintRemedy("See older edits", advice.Run("git log --follow", last.Revision.String()).With("--").WithPathspecs(last.Path))
	case len(result.Earlier) > 0:
	case result.Base != nil && result.Base.Content != "":
		w.Printf("  %s\trevision %s, the version before any edit", label, result.Base.Revision)
	case len(result.Links) == 0:
		w.Printf("No edits are known.")
	}
}
