// Package prune is "git causal prune".
package prune

import (
	"context"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	prune := func(ctx context.Context, clone *workspace.Workspace, _ []string) (lfscache.PruneResult, error) {
		return Prune(ctx, clone.Repo, clone.Server, clone.Store, clone.Reporter)
	}
	return &cobra.Command{
		Use:   "prune",
		Short: "Free disk space, and keep every edit that is not pushed",
		Args:  cobra.NoArgs,
		RunE:  invocation.WithResult(a, renderPrune, prune),
	}
}

func renderPrune(w *output.TextWriter, result lfscache.PruneResult) {
	w.Printf("Freed %s. Kept %s for unpushed edits and for switching branches.",
		humanize.IBytes(uint64(result.ByteCount)), humanize.IBytes(uint64(result.KeptByteCount)))
}

// Prune frees the disk space of LFS objects that the server can supply again.
func Prune(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter,
) (lfscache.PruneResult, error) {
	if lfsfiles.GetLFSStore(repo).Directory != filepath.Join(repo.CommonDirectory, "lfs") {
		return lfscache.PruneResult{}, advice.Refuse(refusal.CodeUsage,
			"Nothing was deleted: other clones may keep unpushed edits in the directory of lfs.storage.")
	}
	// A remote-tracking ref counts as pushed, which is wrong after a provisional push or a restore.
	if _, err := lockledger.NewReconciler(repo, server, store, reporter).Connect(ctx); err != nil {
		return lfscache.PruneResult{}, err
	}
	missing, _, err := lostwork.NewDetector(repo, server, store, reporter).FindMissingWork(ctx)
	if err != nil {
		return lfscache.PruneResult{}, err
	}
	kept, err := history.ListKeptRefs(ctx, repo.Git)
	if err != nil {
		return lfscache.PruneResult{}, err
	}
	if len(missing) > 0 || len(kept) > 0 {
		return lfscache.PruneResult{}, advice.Refuse(refusal.CodeLocalEdits,
			"Nothing was deleted: this clone has pushed commits that a majority of the replicas lacks.",
			advice.NewRemedy("See which", advice.Run("git causal status")))
	}
	return lfscache.New(repo, server).Prune(ctx)
}
