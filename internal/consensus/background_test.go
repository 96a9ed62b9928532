package consensus_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

func TestBackgroundCommandIsRefusedWhileARecoveryIsPending(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.crashReplicas("a", "b", "c")
	a := c.replicas["a"]
	a.config.StateMachine, a.config.Seeds = a.ledger, nil
	survivor, err := consensus.OpenSurvivor(a.config)
	require.NoError(t, err)
	require.NoError(t, survivor.StartSuccessor("a", []consensus.Member{c.getMember("a", consensus.RoleVoter)}, func() error { return nil }))
	require.NoError(t, survivor.Close())
	c.startReplicas("a")
	c.waitUntilReady("a")
	proposeInBackground := func(ctx context.Context) error {
		_, err := a.node.Propose(consensus.WithBackground(ctx), c.newCommand())
		return err
	}
	require.ErrorIs(t, proposeInBackground(c.newContext()), consensus.ErrNoQuorum)
	require.True(t, a.node.GetStatus().IsRecoveryPending)

	c.commitCommands("a", 1)
	require.False(t, a.node.GetStatus().IsRecoveryPending)
	require.NoError(t, c.retryRequest(proposeInBackground))
}
