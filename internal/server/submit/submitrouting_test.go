package submit_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/submit"
)

// newFollower returns a replica that shares the stores and the log of leader, and reaches it through the peer port.
func newFollower(leader *repotest.Replica, forwardTimeout time.Duration) *repotest.Replica {
	status := leader.GetStatus()
	status.Name, status.Members[0].Address = "b", leader.Network.GetAddress().HostPort
	getStatus, services, receiver := func() consensus.Status { return status }, *leader.Services, *leader.Receiver
	runner := background.NewRunner(consensus.WithBackground(context.Background()), receiver.Logger)
	leader.T.Cleanup(runner.Close)
	services.Receiver, receiver.Submits = &receiver, &submit.Service{
		Database: leader.Database, Evaluator: leader.Evaluator, Objects: leader.Objects, Pushes: leader.Pushes,
		Provisional: leader.Provisional, Pauses: leader.Pauses, Background: runner, Network: leader.Network,
		Budget: leader.Submits.Budget, GetStatus: getStatus, Logger: receiver.Logger, ForwardTimeout: forwardTimeout,
	}
	return &repotest.Replica{Services: &services, T: leader.T, Store: leader.Store, Client: leader.Client}
}

func TestSubmitThatAStoppingLeaderRefusesRunsAtItsOwnReplica(t *testing.T) {
	t.Parallel()
	replica := repotest.StartReplica(t)
	base := replica.BuildCommit(oid.Zero, map[string]string{"code.txt": "first\n"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)

	replica.Close()
	follower := newFollower(replica, submit.DefaultForwardTimeout)
	tip := follower.BuildCommit(base, map[string]string{"code.txt": "second\n"})
	_, err = follower.PushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)
	require.NoError(t, err)
	require.Equal(t, tip, replica.GetTip(refname.DefaultBranch))
}

// The follower's peer address of the leader has a server without TLS, so the forwarded submit fails and gets no reply.
func TestUnconfirmedSubmitWithAMissingLFSObjectIsRefused(t *testing.T) {
	t.Parallel()
	leader, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"code.txt": "first\n"})
	server := httptest.NewServer(nil)
	defer server.Close()
	follower := newFollower(leader, submit.DefaultForwardTimeout)
	follower.Receiver.Submits.GetStatus().Members[0].Address = server.Listener.Addr().String()
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%064x\nsize 100\n", 1)
	tip := follower.BuildCommit(base, map[string]string{"Harbor.umap": pointer})

	_, err := follower.PushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)

	require.Equal(t, api.CodeMissingObject, api.GetCode(err), err)
	require.Equal(t, base, leader.GetTip(refname.DefaultBranch))
}

// The leader's copy hangs in its sequencer, where the end of its request does not stop it. It resumes after the
// follower's copy has landed and a forced update has removed that.
func TestSubmitThatHangsAtTheLeaderRunsAtItsOwnReplicaAndLandsOnce(t *testing.T) {
	t.Parallel()
	leader := repotest.StartReplica(t)
	base := leader.BuildCommit(oid.Zero, map[string]string{"code.txt": "first\n"})
	_, err := leader.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	const topicRef, submitRef = "refs/heads/topic", api.SubmitRefPrefix + "topic"
	_, err = leader.PushCommit(t.Context(), "alice", topicRef, base)
	require.NoError(t, err)
	// Within this timeout the leader must reach BeforePropose, also on a busy machine.
	follower := newFollower(leader, 15*time.Second)
	tip := follower.BuildCommit(base, map[string]string{"code.txt": "second\n"})
	hung := make(chan struct{})
	hang, resume := context.WithCancel(t.Context())
	defer resume()
	leader.BeforePropose.Store(new(func() { close(hung); <-hang.Done() }))

	_, err = follower.PushCommit(t.Context(), "alice", submitRef, tip)

	require.NoError(t, err)
	<-hung
	require.Equal(t, tip, leader.GetTip(topicRef))
	_, err = leader.PushCommit(t.Context(), "alice", topicRef, base)
	require.NoError(t, err)
	resume()
	// This submit follows the hung one in the leader's sequencer, and has the new version of the fence.
	next := follower.BuildCommit(base, map[string]string{"other.txt": "third\n"})
	_, err = newFollower(leader, submit.DefaultForwardTimeout).PushCommit(t.Context(), "alice", submitRef, next)
	require.NoError(t, err)
	require.Equal(t, next, leader.GetTip(topicRef))
}
