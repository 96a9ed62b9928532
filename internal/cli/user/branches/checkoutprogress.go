package branches

import (
	"context"

	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/git/oid"
)

// downloadWithProgress gets the LFS objects that a checkout of target over source writes, as deltas.
// After a failure, the checkout downloads the rest or reports the cause.
func (t *Tracker) downloadWithProgress(ctx context.Context, source, target oid.ID) {
	if source != target {
		_ = t.GetCache().DownloadCheckout(ctx, source, target)
	}
}

// GetCache returns the clone's cache of LFS contents.
func (t *Tracker) GetCache() lfscache.Cache {
	return lfscache.Cache{WorkingCopy: t.repo, Server: t.server.Client}
}
