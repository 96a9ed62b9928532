package filemode

import (
	"context"
	"slices"
	"sync"

	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// StartEarlyCorrection runs Correct beside a request, as if the locks of releasedPaths were released and predictedBase were pushed.
// The request then overlaps the wait of snapshot.MakeReadOnly. finish waits for the correction, or without isConfirmed cancels and undoes it.
//
// Until then the caller must change neither repo nor the index, and must read no working file, since a mode change looks like a save.
func StartEarlyCorrection(ctx context.Context, repo *gitrepo.Repository, releasedPaths []string, predictedBase oid.ID) (finish func(isConfirmed bool)) {
	if !worktree.ChmodSetsCtime || !checkout.UsesReadOnlyFiles(repo) || repo.BaseRevision.IsZero() {
		return func(bool) {}
	}
	earlyContext, cancel := context.WithCancel(ctx)
	var correction sync.WaitGroup
	// After a failure or a kill, the next Correct repeats the work.
	correction.Go(func() {
		_ = correctModes(earlyContext, repo, slices.Sorted(slices.Values(releasedPaths)), predictedBase)
	})
	return func(isConfirmed bool) {
		defer cancel()
		if isConfirmed {
			correction.Wait()
			return
		}
		cancel()
		correction.Wait()
		// An interrupt must not leave a locked file read-only.
		_ = correctModes(context.WithoutCancel(ctx), repo, nil, repo.BaseRevision)
	}
}
