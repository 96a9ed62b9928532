package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

// A learner counts toward no majority, so its own barrier needs one more link than a voter's. It lets the leader run the
// barrier instead, and then applies the log up to the leader's index. A deposed leader's barrier fails or covers the
// new leader's commits, as at any other replica.

const barrierPath = "/consensus/v1/barrier"

var errForeignCluster = errors.New("the replica is not a member of the caller's cluster")

// serveBarrier returns the applied index after a barrier.
func (n *Node) serveBarrier(ctx context.Context, _ string, clusterID uint64) (uint64, error) {
	if _, err := n.runRequest(ctx, (*core.Core).ReadBarrier); err != nil {
		return 0, err
	}
	status := n.GetStatus()
	if status.ClusterID != clusterID || status.Err != nil || isLearner(status) {
		return 0, errForeignCluster
	}
	return status.AppliedIndex, nil
}

func isLearner(status Status) bool {
	return slices.ContainsFunc(status.Members, func(member MemberStatus) bool { return member.Name == status.Name && member.IsLearner })
}

// findBarrierLeader returns the leader that runs this replica's barriers, if it is a learner that follows one.
func findBarrierLeader(status Status) (_ peer.Address, isFound bool) {
	if status.IsCaughtUp || !isLearner(status) {
		return peer.Address{}, false
	}
	index := slices.IndexFunc(status.Members, func(member MemberStatus) bool { return member.Name == status.Leader })
	if index < 0 {
		return peer.Address{}, false
	}
	return peer.Address{Name: status.Leader, HostPort: status.Members[index].Address}, true
}

func (n *Node) runBarrierAtLeader(ctx context.Context, leader peer.Address, clusterID uint64) error {
	var readIndex uint64
	if err := n.config.Network.Call(ctx, leader, barrierPath, clusterID, &readIndex); err != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	for {
		published := n.published.Load()
		switch {
		case published.refusal != nil:
			return published.refusal
		case published.status.ClusterID != clusterID:
			return ErrNoQuorum
		case published.status.AppliedIndex >= readIndex:
			return nil
		case !timing.Sleep(ctx, core.TickInterval):
			return ctx.Err()
		}
	}
}
