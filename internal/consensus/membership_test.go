package consensus_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/testing/testcluster"
)

func TestClusterGrowsToFiveVotersAndShrinksToOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c", "d", "e")
	c.formCluster("a")
	c.runLoad([]string{"a"}, func() {
		for _, name := range []string{"b", "c", "d", "e"} {
			require.NoError(t, c.addMember("a", c.getMember(name, consensus.RoleVoter)))
			c.startReplicas(name)
		}
		c.waitUntilReady("a", "b", "c", "d", "e")
	})
	c.requireEqualLedgers()
	// The first removal is a replica's own, and one of them is the leader's.
	for _, pair := range [][2]string{{"b", "b"}, {"e", "a"}, {"e", "c"}, {"e", "d"}} {
		caller, name := pair[0], pair[1]
		ctx := c.newContext()
		c.waitUntil("the replica reports its removal", func() bool {
			t.Logf("RemoveMember(%s): %v", name, c.getNode(caller).RemoveMember(ctx, name))
			return errors.Is(c.getNode(name).GetStatus().Err, consensus.ErrRemoved)
		})
		c.crashReplicas(name)
		c.waitUntilReady(c.getRunningNames()...)
	}
	c.commitCommands("e", 1)
	c.requireEqualLedgers()
}

func TestReaderTakesRequestsButDoesNotVote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c", "r")
	c.formCluster("a", "b", "c")
	reader := c.getMember("r", consensus.RoleReader)
	require.NoError(t, c.addMember("b", reader))
	if members := c.getNode("b").GetStatus().Members; len(members) != 4 || members[3].Member != reader || !members[3].IsLearner {
		t.Fatalf("members are %+v, expected the reader as a learner", members)
	}
	c.startReplicas("r")
	leader := c.waitUntilReady("a", "b", "c", "r")
	c.commitCommands("r", 5)
	c.requireEqualLedgers()
	c.crashReplicas(c.getOtherNames(leader)[:2]...)
	c.waitUntil("the quorum is lost", func() bool { return !c.getNode(leader).GetStatus().HasQuorum && !c.getNode("r").GetStatus().HasQuorum })
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	node := c.getNode("a")
	require.NoError(t, c.addMember("a", c.getMember("b", consensus.RoleVoter)))
	require.ErrorIs(t, c.addMember("a", c.getMember("b", consensus.RoleReader)), consensus.ErrInvalidMembership)
	require.ErrorIs(t, c.removeMember("a", "z"), consensus.ErrInvalidMembership)
	c.crashReplicas("c")
	c.waitUntil("c is unreachable", func() bool { return !node.GetStatus().Members[2].IsReachable })
	c.waitUntilReady("a", "b")
	require.ErrorIs(t, c.removeMember("a", "b"), consensus.ErrInvalidMembership)
	require.NoError(t, c.removeMember("a", "c"))
}

func TestLearnerIsPromotedOnlyAfterCatchUpSucceeds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	c.formCluster("a")
	var attemptCount atomic.Int32
	release := make(chan struct{})
	c.replicas["b"].config.CatchUp = func(ctx context.Context) error {
		if attemptCount.Add(1) == 1 {
			return errors.New("the first attempt fails")
		}
		select {
		case <-release:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	require.NoError(t, c.addMember("a", c.getMember("b", consensus.RoleVoter)))
	c.startReplicas("b")
	c.waitUntil("CatchUp is retried", func() bool { return attemptCount.Load() == 2 })
	c.commitCommands("a", 10)
	c.requireLedger("b")
	status := c.getNode("b").GetStatus()
	if status.IsCaughtUp || !slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.IsLearner }) {
		t.Fatalf("the replica was promoted during CatchUp: %+v", status)
	}
	close(release)
	c.requireEqualLedgers()
}

func TestAddedVoterRepeatsCatchUpOnceItsPeersCountIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	c.formCluster("a")
	lacksInitialCopy := func() bool { return c.getNode("a").GetStatus().Members[1].LacksInitialCopy }
	var callCount atomic.Int32
	release := make(chan struct{}, 2)
	c.replicas["b"].config.CatchUp = func(ctx context.Context) error {
		callCount.Add(1)
		select {
		case <-release:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	require.NoError(t, c.addMember("a", c.getMember("b", consensus.RoleVoter)))
	c.startReplicas("b")
	c.waitUntil("the first CatchUp runs", func() bool { return callCount.Load() == 1 })
	require.True(t, lacksInitialCopy())

	release <- struct{}{}
	c.waitUntil("the second CatchUp runs, and a counts b", func() bool { return callCount.Load() == 2 && !lacksInitialCopy() })
	require.True(t, c.getNode("a").GetStatus().Members[1].IsLearner)
	release <- struct{}{}
	c.waitUntilReady("a", "b")
}

func TestReplicaRejoinsAfterEveryOtherMemberHasChangedItsAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "r")
	for _, r := range c.replicas {
		r.peerConfig.AddressOverrides = nil
	}
	c.formCluster("a")
	require.NoError(t, c.addMember("a", c.getMember("r", consensus.RoleReader)))
	c.startReplicas("r")
	c.waitUntilReady("a", "r")
	c.crashReplicas("r")

	require.NoError(t, c.addMember("a", c.getMember("b", consensus.RoleVoter)))
	c.startReplicas("b")
	c.waitUntilReady("a", "b")
	removeAndStopMember := func(removedName, remainingName string) {
		require.NoError(t, c.removeMember(remainingName, removedName))
		c.waitUntil("the replica reports its removal", func() bool { return errors.Is(c.getNode(removedName).GetStatus().Err, consensus.ErrRemoved) })
		c.crashReplicas(removedName)
		c.waitUntilReady(remainingName)
	}
	removeAndStopMember("a", "b")
	moved := c.replicas["a"]
	moved.peerConfig.ListenAddress = testcluster.ReservePorts(t).GetPeerAddress(0)
	moved.config.Directory, moved.config.WitnessPath = filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "witness")
	moved.ledger = &ledger{}
	require.NoError(t, c.addMember("b", c.getMember("a", consensus.RoleVoter)))
	c.startReplicas("a")
	c.waitUntilReady("a", "b")
	removeAndStopMember("b", "a")

	c.startReplicas("r")
	c.waitUntilReady("a", "r")
	c.commitCommands("r", 1)
}
