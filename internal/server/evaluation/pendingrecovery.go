package evaluation

import (
	"context"

	"causal.example/causal/internal/storage/state"
)

// CompleteRecovery ends a pending recovery with a command that changes nothing. A client's write calls it before it
// waits for a background task, because that task waits for the first write.
func (s *Evaluator) CompleteRecovery(ctx context.Context) error {
	if !s.GetStatus().IsRecoveryPending {
		return nil
	}
	// No replica has the empty name, so no command reads this marker.
	return s.RewriteMarkers(ctx, state.ReplicaFence(""))
}
