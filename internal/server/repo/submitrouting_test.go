package repo

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
)

// newFollower returns a replica that shares the stores and the log of leader, and reaches it through the peer port.
func newFollower(leader *singleReplica, forwardTimeout time.Duration) *singleReplica {
	status := leader.GetStatus()
	status.Name, status.Members[0].Address = "b", leader.network.GetAddress().HostPort
	follower := &Service{
		replicaData: replicaData{
			localObjects: leader.objects, getStatus: func() consensus.Status { return status },
			logger: leader.logger, journal: leader.journal,
		},
		database: leader.database, objects: leader.objects, network: leader.network, budget: leader.budget, ctx: leader.t.Context(),
		forwardTimeout: forwardTimeout,
	}
	follower.replicator = follower
	return &singleReplica{Service: follower, t: leader.t, store: leader.store, client: leader.client}
}

func TestSubmitThatAStoppingLeaderRefusesRunsAtItsOwnReplica(t *testing.T) {
	t.Parallel()
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, map[string]string{"code.txt": "first\n"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)

	replica.Close()
	follower := newFollower(replica, defaultForwardTimeout)
	tip := follower.buildCommit(base, map[string]string{"code.txt": "second\n"})
	_, err = follower.pushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)
	require.NoError(t, err)
	require.Equal(t, tip, replica.getTip(defaultBranchRef))
}

// The leader's copy hangs in its sequencer, where the end of its request does not stop it. It resumes after the
// follower's copy has landed and a forced update has removed that.
func TestSubmitThatHangsAtTheLeaderRunsAtItsOwnReplicaAndLandsOnce(t *testing.T) {
	t.Parallel()
	leader := startSingleReplica(t)
	base := leader.buildCommit(oid.Zero, map[string]string{"code.txt": "first\n"})
	_, err := leader.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	const topicRef, submitRef = "refs/heads/topic", api.SubmitRefPrefix + "topic"
	_, err = leader.pushCommit(t.Context(), "alice", topicRef, base)
	require.NoError(t, err)
	follower := newFollower(leader, 2*time.Second)
	tip := follower.buildCommit(base, map[string]string{"code.txt": "second\n"})
	hung := make(chan struct{})
	hang, resume := context.WithCancel(t.Context())
	defer resume()
	leader.beforePropose.Store(new(func() { close(hung); <-hang.Done() }))

	_, err = follower.pushCommit(t.Context(), "alice", submitRef, tip)

	require.NoError(t, err)
	<-hung
	require.Equal(t, tip, leader.getTip(topicRef))
	_, err = leader.pushCommit(t.Context(), "alice", topicRef, base)
	require.NoError(t, err)
	resume()
	// This submit follows the hung one in the leader's sequencer, and has the new version of the fence.
	next := follower.buildCommit(base, map[string]string{"other.txt": "third\n"})
	_, err = newFollower(leader, defaultForwardTimeout).pushCommit(t.Context(), "alice", submitRef, next)
	require.NoError(t, err)
	require.Equal(t, next, leader.getTip(topicRef))
}
