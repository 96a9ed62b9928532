package artist

import (
	"context"

	"causal.example/causal/internal/git/oid"
)

// downloadWithProgress gets the LFS objects that a checkout of target over source writes, if the user can
// see its progress. git-lfs shows none inside a checkout. After a failure, the checkout downloads the rest.
func (s *Session) downloadWithProgress(ctx context.Context, source, target oid.ID) {
	if s.repo.Progress != nil && source != target {
		_ = s.getCache().DownloadCheckout(ctx, source, target)
	}
}
