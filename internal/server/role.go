package server

import (
	"time"

	"causal.example/causal/internal/timing"
)

const roleCheckInterval = time.Second

// watchRole ends a replica whose configuration contradicts its role. One with an empty disk learns the role from a peer.
func (r *replica) watchRole() error {
	if err := r.objects.CheckRole(r.node.GetStatus()); err != nil {
		return err
	}
	ctx := r.newPartContext()
	go func() {
		for timing.Sleep(ctx, roleCheckInterval) {
			if err := r.objects.CheckRole(r.node.GetStatus()); err != nil {
				r.fail(err)
			}
		}
	}()
	return nil
}
