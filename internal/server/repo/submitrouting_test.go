package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
)

func TestSubmitThatAStoppingLeaderRefusesRunsAtItsOwnReplica(t *testing.T) {
	t.Parallel()
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, map[string]string{"code.txt": "first\n"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)

	// The follower shares the leader's stores and log, and reaches it through the peer port.
	leader, status := replica.Service, replica.GetStatus()
	leader.Close()
	status.Name, status.Members[0].Address = "b", leader.network.GetAddress().HostPort
	follower := &Service{
		replicaData: replicaData{
			localObjects: leader.objects, getStatus: func() consensus.Status { return status },
			logger: leader.logger, journal: leader.journal,
		},
		database: leader.database, objects: leader.objects, network: leader.network, budget: leader.budget, ctx: t.Context(),
	}
	follower.replicator = follower
	client := &singleReplica{Service: follower, t: t, store: replica.store, client: replica.client}
	tip := client.buildCommit(base, map[string]string{"code.txt": "second\n"})
	_, err = client.pushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)
	require.NoError(t, err)
	require.Equal(t, tip, replica.getTip(defaultBranchRef))
}
