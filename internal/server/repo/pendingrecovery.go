package repo

import (
	"context"

	"causal.example/causal/internal/storage/state"
)

// completeRecovery ends a pending recovery with a command that changes nothing. A client's write calls it before it
// waits for a background task, because that task waits for the first write.
func (s *Service) completeRecovery(ctx context.Context) error {
	if !s.getStatus().IsRecoveryPending {
		return nil
	}
	// No replica has the empty name, so no command reads this marker.
	return s.rewriteMarkers(ctx, state.ReplicaFence(""))
}
