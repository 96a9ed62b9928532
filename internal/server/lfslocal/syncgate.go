package lfslocal

import (
	"context"

	"causal.example/causal/internal/storage/blobstore"
)

// YieldToClients makes the LFS copies between replicas sync one at a time while this replica
// serves clients without a majority. It then lags or is cut off, and on a slow disk hundreds of
// such copies would delay its own office's uploads and provisional pushes by seconds.
func (s *Store) YieldToClients(ctx context.Context) context.Context {
	return blobstore.WithSyncGate(ctx, func(ctx context.Context) (leave func(), err error) {
		if status := s.peers.GetStatus(); status.HasQuorum || !status.IsCaughtUp {
			return func() {}, nil
		}
		if err := s.copySyncSlot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		return func() { s.copySyncSlot.Release(1) }, nil
	})
}
