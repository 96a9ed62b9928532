package consensus_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

// startClusterWithoutC returns a cluster whose replica c is down and will need a snapshot.
func startClusterWithoutC(t *testing.T) *cluster {
	const retainedLogBytes = 64 << 10
	c := newCluster(t, "a", "b", "c")
	for _, r := range c.replicas {
		r.config.RetainedLogBytes, r.config.ArchiveBytes = retainedLogBytes, 16*retainedLogBytes
	}
	c.formCluster("a", "b", "c")
	c.crashReplicas("c")
	c.waitUntilReady("a", "b")
	// Each command exceeds what is kept for c. The second flush follows the first compaction.
	for range 2 {
		index := c.getNode("a").GetStatus().AppliedIndex
		c.waitUntil("a large command commits", func() bool {
			return c.proposeCommand(t.Context(), c.getNode("a"), append(c.newCommand(), make([]byte, 17*retainedLogBytes)...))
		})
		c.waitUntil("a and b have flushed it", func() bool {
			return min(c.replicas["a"].ledger.cloneDurable().current.Index, c.replicas["b"].ledger.cloneDurable().current.Index) > index
		})
	}
	return c
}

func TestReplicaRefusesRequestsWhileItReceivesASnapshot(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutC(t)
	var isStaging atomic.Bool
	blocked, unblock := context.WithCancel(t.Context())
	c.replicas["c"].ledger.beforeStage = func(ctx context.Context) error {
		isStaging.Store(true)
		select {
		case <-blocked.Done():
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	c.startReplicas("c")
	node := c.getNode("c")
	c.waitUntil("c serves stale reads during the transfer", func() bool { return isStaging.Load() && node.GetStatus().IsCaughtUp })
	require.False(t, node.GetStatus().HasQuorum)
	// A request that waited for the event loop would return the error of its context.
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := node.Propose(expired, c.newCommand())
	require.ErrorIs(t, err, consensus.ErrNoQuorum)
	require.ErrorIs(t, node.ReadBarrier(expired), consensus.ErrNoQuorum)

	unblock()
	c.commitCommands("c", 1)
	c.requireEqualLedgers()
}

// The first transfer never ends by itself, and its sender stays connected.
func TestSnapshotOfANewLeaderSupersedesARunningTransfer(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutC(t)
	var transferCount atomic.Int64
	c.replicas["c"].ledger.beforeStage = func(ctx context.Context) error {
		if transferCount.Add(1) == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	c.startReplicas("c")
	c.waitUntil("a transfer has begun", func() bool { return transferCount.Load() > 0 })
	func() {
		// A stalled apply moves leadership to the other voter. A longer round trip would not while that voter's process pauses.
		leader := c.waitUntilReady("a", "b")
		c.replicas[leader].ledger.applyMutex.Lock()
		defer c.replicas[leader].ledger.applyMutex.Unlock()
		c.waitUntil("a second transfer has begun", func() bool {
			c.proposeCommand(c.newContext(), c.getNode(leader), c.newCommand())
			return transferCount.Load() > 1
		})
	}()
	c.commitCommands("c", 1)
	c.requireEqualLedgers()
}

func TestLeaderWithAStalledStateMachineHandsOverAndRefuses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	leader := c.waitUntilReady("a", "b", "c")
	node, others := c.getNode(leader), c.getOtherNames(leader)
	func() {
		c.replicas[leader].ledger.applyMutex.Lock()
		defer c.replicas[leader].ledger.applyMutex.Unlock()
		require.False(t, c.proposeCommand(c.newContext(), node, c.newCommand()))
		c.waitUntilReady(others...)
		c.commitCommands(others[0], 1)
		c.waitUntil("the former leader reports the stall", func() bool { return node.GetStatus().IsStalled })
		require.ErrorIs(t, node.ReadBarrier(c.newContext()), consensus.ErrNoQuorum)
	}()
	c.requireEqualLedgers()
	require.False(t, node.GetStatus().IsStalled)
}
