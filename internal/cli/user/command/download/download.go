// Package download is "git causal download".
package download

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/prefetch"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	download := func(ctx context.Context, clone *workspace.Workspace, directories []string) (lfscache.DownloadResult, error) {
		return Download(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter, directories)
	}
	return &cobra.Command{
		Use:   "download [DIRECTORY...]",
		Short: "Check out more directories, replace placeholders, and get files for offline work",
		RunE:  invocation.WithResult(a, renderDownload, download),
	}
}

func renderDownload(w *output.TextWriter, result lfscache.DownloadResult) {
	w.Printf("Versions downloaded: %d. Placeholders replaced: %d.", result.ObjectCount, len(result.ReplacedPaths))
}

// Download checks out the directories that arguments name, replaces placeholders, and downloads what a switch to a followed branch needs.
// It fails if a placeholder remains, so that a build can rely on its exit code.
func Download(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, arguments []string) (lfscache.DownloadResult, error) {
	if _, err := lockledger.NewReconciler(repo, server, store, reporter).Connect(ctx); err != nil {
		return lfscache.DownloadResult{}, err
	}
	if err := prefetch.AddDirectories(ctx, repo, arguments); err != nil {
		return lfscache.DownloadResult{}, err
	}
	result, err := branches.NewTracker(repo, server, reporter).GetCache().Download(ctx)
	if err == nil && result.PlaceholderCount > 0 {
		err = api.Refusef(api.CodeMissingObject, "Placeholders whose content the server lacks: %d. Tell an admin. Placeholders replaced: %d.",
			result.PlaceholderCount, len(result.ReplacedPaths))
	}
	return result, err
}
