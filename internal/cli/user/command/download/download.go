// Package download is "git causal download".
package download

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/workspace"
)

// Result is the result of the command.
type Result struct {
	lfscache.DownloadResult
	// PastVersionCount is the number of Git blobs that --history has downloaded. It is absent without that flag.
	PastVersionCount *int `json:"past_version_count,omitempty"`
}

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var includesHistory bool
	download := func(ctx context.Context, clone *workspace.Workspace, directories []string) (result Result, err error) {
		result.DownloadResult, err = Download(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter, directories)
		if err != nil || !includesHistory {
			return result, err
		}
		selectors, err := pathspec.ParseSelectors(clone.Repo, directories)
		if err != nil {
			return result, err
		}
		paths := sliceutil.MapSlice(selectors, func(selector pathspec.Selector) string { return selector.Path })
		blobCount, err := gittransfer.FetchPastBlobs(ctx, clone.Repo, paths)
		result.PastVersionCount = &blobCount
		return result, err
	}
	command := &cobra.Command{
		Use:   "download [DIRECTORY...]",
		Short: "Check out more directories, replace placeholders, and get files for offline work",
		RunE:  invocation.WithResult(a, renderDownload, download),
	}
	command.Flags().BoolVar(&includesHistory, "history", false,
		"also get every past version in the directories, or else in all, for git blame and git log -S; of LFS files only the pointers")
	return command
}

func renderDownload(w *output.TextWriter, result Result) {
	w.Printf("Versions downloaded: %d. Placeholders replaced: %d.", result.ObjectCount, len(result.ReplacedPaths))
	if result.PastVersionCount != nil {
		w.Printf("Past versions downloaded: %d.", *result.PastVersionCount)
	}
}

// Download checks out the directories that arguments name, replaces placeholders, and downloads what a switch to a followed branch needs.
// It fails if a placeholder remains, so that a build can rely on its exit code.
func Download(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, arguments []string,
) (lfscache.DownloadResult, error) {
	// A replica without a majority still serves the files that it has.
	_, connectError := lockledger.NewReconciler(repo, server, store, reporter).Connect(ctx)
	if connectError != nil && api.GetCode(connectError) != api.CodeNoQuorum {
		return lfscache.DownloadResult{}, connectError
	}
	if err := lfscache.AddDirectories(ctx, repo, arguments); err != nil {
		return lfscache.DownloadResult{}, err
	}
	result, err := lfscache.New(repo, server).Download(ctx)
	if err != nil {
		return result, err
	}
	if result.PlaceholderCount > 0 && connectError != nil {
		return result, connectError // Another office may have the content.
	}
	if result.PlaceholderCount > 0 {
		return result, api.Refusef(api.CodeMissingObject, "Placeholders whose content the server lacks: %d. Tell an admin. Placeholders replaced: %d.",
			result.PlaceholderCount, len(result.ReplacedPaths))
	}
	return result, lockledger.RememberFollowedScopes(ctx, repo, server, store, lfscache.MaxFollowedBranches)
}
