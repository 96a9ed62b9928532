package consensus_test

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/consensus/storage"
)

func TestSingleReplicaReplaysItsLogAfterACrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a")
	c.commitCommands("a", 20)
	c.crashReplicas("a")
	c.startReplicas("a")
	// The barrier is called before the replica has elected itself.
	c.requireLedger("a")
}

func TestBootstrapIsExplicitAndHappensOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a")
	require.ErrorIs(t, c.tryStartReplica("a"), storage.ErrUnusable)
	voter := c.getMember("a", consensus.RoleVoter)
	for _, members := range [][]consensus.Member{
		nil,
		{voter, voter},
		{c.getMember("a", consensus.RoleReader)},
		{voter, {Name: "b", Address: "no port", Role: consensus.RoleVoter}},
		{voter, {Name: "b", Address: "b:1", Role: "owner"}},
		{voter, {Name: "b/c", Address: "b:1", Role: consensus.RoleVoter}},
	} {
		require.ErrorIs(t, consensus.Bootstrap(c.replicas["a"].config, members), consensus.ErrInvalidMembership)
	}
	c.formCluster("a")
	c.crashReplicas("a")
	if consensus.Bootstrap(c.replicas["a"].config, []consensus.Member{voter}) == nil {
		t.Fatal("a second Bootstrap succeeded")
	}
}

func TestClusterStartsFromARestoredStateMachine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	restored := c.newCommand()
	results, err := c.replicas["a"].ledger.Apply(1000, [][]byte{restored})
	require.NoError(t, err)
	c.outcomes.Store(crc32.ChecksumIEEE(restored), outcome{result: results[0]})
	c.formCluster("a", "b", "c")
	c.commitCommands("c", 1)
	c.requireEqualLedgers()
}

func TestFounderTakesNoCommandUntilAMajorityHasJoined(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	founder := c.replicas["a"]
	founder.config.StateMachine = founder.ledger
	require.NoError(t, consensus.Bootstrap(founder.config, []consensus.Member{
		c.getMember("a", consensus.RoleVoter), c.getMember("b", consensus.RoleVoter), c.getMember("c", consensus.RoleVoter),
	}))
	c.startReplicas("a")
	_, err := c.getNode("a").Propose(c.newContext(), c.newCommand())
	require.ErrorIs(t, err, consensus.ErrNoQuorum)
	c.startReplicas("b")
	c.waitUntilReady("a", "b")
	c.commitCommands("b", 1)
	c.requireEqualLedgers()
}

func TestBarrierSeesACommandFromAnotherReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.setRoundTrip("a", "c", 20*time.Millisecond)
	c.setRoundTrip("b", "c", 40*time.Millisecond)
	for i := range 15 {
		c.commitCommands(c.getRunningNames()[i%3], 1)
		c.requireEqualLedgers()
	}
}

// runLoad proposes from several goroutines per replica while action runs.
func (c *cluster) runLoad(names []string, action func()) {
	var workers sync.WaitGroup
	var count atomic.Int64
	var isDone atomic.Bool
	ctx := c.newContext()
	for _, name := range slices.Repeat(names, 4) {
		node := c.getNode(name)
		workers.Go(func() {
			for !isDone.Load() {
				if c.proposeCommand(ctx, node, c.newCommand()) {
					count.Add(1)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	defer workers.Wait()
	defer isDone.Store(true)
	c.waitUntil("the load runs", func() bool { return count.Load() > 100 })
	action()
	countAfterAction := count.Load()
	c.waitUntil("the load continues", func() bool { return count.Load() > countAfterAction })
}

func TestCommandsInFlightSurviveALeaderCrashAndApplyOnce(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		c := startCluster(t, names...)
		leader := c.waitUntilReady(names...)
		survivors := c.getOtherNames(leader)
		c.runLoad(survivors, func() {
			c.crashReplicas(leader)
			c.waitUntilReady(survivors...)
		})
		c.startReplicas(leader)
		c.requireEqualLedgers()
	}
}

func TestStopHandsLeadershipOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	var node *consensus.Node
	c.waitUntil("a leader sees its successor's term before it stops", func() bool {
		leader := c.waitUntilReady("a", "b", "c")
		node = c.getNode(leader)
		term := node.GetStatus().Term
		c.runLoad(c.getOtherNames(leader), func() { c.stopReplica(c.newContext(), leader) })
		c.startReplicas(leader)
		return node.GetStatus().Term > term
	})
	c.requireEqualLedgers()
	_, err := node.Propose(c.newContext(), c.newCommand())
	require.ErrorIs(t, err, consensus.ErrNoQuorum)
	require.ErrorIs(t, node.ReadBarrier(c.newContext()), consensus.ErrNoQuorum)
}

func TestCutOffReplicaRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]struct{ isLeader, isOutgoing, isIncoming bool }{
		"leader":               {true, true, true},
		"leader cannot send":   {true, true, false},
		"leader cannot hear":   {true, false, true},
		"follower cannot send": {false, true, false},
		"follower cannot hear": {false, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a", "b", "c")
			victim := c.waitUntilReady("a", "b", "c")
			if !cut.isLeader {
				victim = c.getOtherNames(victim)[0]
			}
			node, others := c.getNode(victim), c.getOtherNames(victim)
			c.setCuts(victim, cut.isOutgoing, cut.isIncoming)
			c.waitUntil("the replica reports no quorum", func() bool { return !node.GetStatus().HasQuorum })
			_, err := node.Propose(c.newContext(), c.newCommand())
			require.ErrorIs(t, err, consensus.ErrNoQuorum)
			require.ErrorIs(t, node.ReadBarrier(c.newContext()), consensus.ErrNoQuorum)
			if !node.GetStatus().IsCaughtUp {
				t.Error("a cut-off replica must keep serving reads")
			}
			c.waitUntilReady(others...)
			c.commitCommands(others[0], 3)
			c.setCuts(victim, false, false)
			c.requireEqualLedgers()
		})
	}
}

func TestCanceledCommandHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a")
	// Holding the ledger's mutex blocks the apply.
	c.replicas["a"].ledger.mutex.Lock()
	defer c.replicas["a"].ledger.mutex.Unlock()
	var err error
	// On a busy machine ctx can end before Propose has admitted the command.
	c.waitUntil("a command is admitted", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
		defer cancel()
		_, err = c.getNode("a").Propose(ctx, c.newCommand())
		return !errors.Is(err, consensus.ErrCongested)
	})
	require.ErrorIs(t, err, consensus.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestLargeCommands(t *testing.T) {
	for size, names := range map[int][]string{consensus.MaxCommandBytes: {"a"}, 5 << 20: {"a", "b", "c"}} {
		c, last := startCluster(t, names...), names[len(names)-1]
		_, err := c.getNode(last).Propose(c.newContext(), make([]byte, consensus.MaxCommandBytes+1))
		require.ErrorIs(t, err, consensus.ErrCommandTooLarge)
		ctx := c.newContext()
		c.waitUntil("the command commits", func() bool {
			command := make([]byte, size)
			copy(command, c.newCommand())
			return c.proposeCommand(ctx, c.getNode(last), command)
		})
		c.requireEqualLedgers()
	}
}

func TestReplicaBehindTheCompactedLogReceivesASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	for _, r := range c.replicas {
		r.config.RetainedLogBytes, r.config.ArchiveBytes = 1024, 16<<10
	}
	c.formCluster("a", "b", "c")
	c.crashReplicas("c")
	c.waitUntilReady("a", "b")
	c.runLoad([]string{"a", "b"}, func() {
		stoppedIndex := c.getNode("a").GetStatus().AppliedIndex + 100
		c.waitUntil("the others have compacted", func() bool {
			return min(c.replicas["a"].ledger.cloneDurable().current.Index, c.replicas["b"].ledger.cloneDurable().current.Index) > stoppedIndex
		})
		c.startReplicas("c")
		c.waitUntil("a snapshot is installed", func() bool { return c.replicas["c"].ledger.getInstallCount() > 0 })
	})
	c.requireEqualLedgers()
	c.crashReplicas("a", "b", "c")
	c.startReplicas("a", "b", "c")
	c.requireEqualLedgers()
}
