package consensus_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"causal.example/causal/internal/consensus"
)

func TestClusterGrowsToFiveVotersAndShrinksToOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c", "d", "e")
	c.formCluster("a")
	count := c.runLoad([]string{"a"}, func() {
		for _, name := range []string{"b", "c", "d", "e"} {
			requireNoError(t, c.getNode("a").AddMember(c.newContext(), c.getMember(name, consensus.RoleVoter)))
			c.startReplicas(name)
		}
		c.waitUntilReady("a", "b", "c", "d", "e")
	})
	c.requireEqualLedgers(count)
	// The first removal is a replica's own, and one of them is the leader's.
	for _, pair := range [][2]string{{"b", "b"}, {"e", "a"}, {"e", "c"}, {"e", "d"}} {
		caller, name := pair[0], pair[1]
		requireNoError(t, c.getNode(caller).RemoveMember(c.newContext(), name))
		c.waitUntil("the replica reports its removal", func() bool { return errors.Is(c.getNode(name).GetStatus().Err, consensus.ErrRemoved) })
		c.crashReplicas(name)
		c.waitUntilReady(c.getRunningNames()...)
	}
	c.commitCommands("e", 1)
	c.requireEqualLedgers(count + 1)
}

func TestReaderTakesRequestsButDoesNotVote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c", "r")
	c.formCluster("a", "b", "c")
	reader := c.getMember("r", consensus.RoleReader)
	requireNoError(t, c.getNode("b").AddMember(c.newContext(), reader))
	if members := c.getNode("b").GetStatus().Members; len(members) != 4 || members[3].Member != reader || !members[3].IsLearner {
		t.Fatalf("members are %+v, expected the reader as a learner", members)
	}
	c.startReplicas("r")
	leader := c.waitUntilReady("a", "b", "c", "r")
	c.commitCommands("r", 5)
	c.requireEqualLedgers(5)
	c.crashReplicas(c.getOtherNames(leader)[:2]...)
	c.waitUntil("the quorum is lost", func() bool { return !c.getNode(leader).GetStatus().HasQuorum && !c.getNode("r").GetStatus().HasQuorum })
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	node, ctx := c.getNode("a"), c.newContext()
	requireNoError(t, node.AddMember(ctx, c.getMember("b", consensus.RoleVoter)))
	requireError(t, node.AddMember(ctx, c.getMember("b", consensus.RoleReader)), consensus.ErrInvalidMembership)
	requireError(t, node.RemoveMember(ctx, "z"), consensus.ErrInvalidMembership)
	c.crashReplicas("c")
	c.waitUntil("c is unreachable", func() bool { return !node.GetStatus().Members[2].IsReachable })
	c.waitUntilReady("a", "b")
	requireError(t, node.RemoveMember(ctx, "b"), consensus.ErrInvalidMembership)
	requireNoError(t, node.RemoveMember(ctx, "c"))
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
	requireNoError(t, c.getNode("a").AddMember(c.newContext(), c.getMember("b", consensus.RoleVoter)))
	c.startReplicas("b")
	c.waitUntil("CatchUp is retried", func() bool { return attemptCount.Load() == 2 })
	c.commitCommands("a", 10)
	requireNoError(t, c.getNode("b").ReadBarrier(c.newContext()))
	status := c.getNode("b").GetStatus()
	if status.IsCaughtUp || !slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.IsLearner }) {
		t.Fatalf("the replica was promoted during CatchUp: %+v", status)
	}
	close(release)
	c.requireEqualLedgers(10)
}
