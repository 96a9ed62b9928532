// Package branchpause lets a request that keeps conflicting on a tip pause the submits and pushes to that branch.
package branchpause

import (
	"sync"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
)

// Pauses has the paused branches of one replica. It is safe for concurrent use.
type Pauses struct {
	Network   *peer.Network
	GetStatus func() consensus.Status

	pauses sync.Map // refname.BranchID -> a channel that is closed at the end of the pause
}

// Start serves the peers' requests for a pause.
func (s *Pauses) Start() { peer.HandleCall(s.Network, submitPausePath, s.handleSubmitPauseCall) }
