package consensus_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

func (c *cluster) cutPower(names ...string) {
	c.crashReplicas(names...)
	for _, name := range names {
		require.NoError(c.t, os.Remove(c.replicas[name].config.WitnessPath))
	}
}

func TestRebootedVotersResumeWithTheirLogsOnceAllAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.commitCommands("b", 5)
	c.cutPower("a", "b", "c")
	c.startReplicas("a", "b")
	c.waitUntil("a waits for c", func() bool {
		return strings.Contains(c.getNode("a").GetStatus().WaitReason, "only c could confirm it")
	})
	require.False(t, c.getNode("a").GetStatus().IsCaughtUp)
	c.startReplicas("c")
	c.requireEqualLedgers()
}

func TestRebootedReadReplicaAnswersWithoutAnyVoter(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "r")
	c.formCluster("a", "b")
	require.NoError(t, c.addMember("a", c.getMember("r", consensus.RoleReader)))
	c.startReplicas("r")
	c.waitUntilReady("a", "b", "r")
	c.cutPower("a", "b", "r")
	c.startReplicas("r")
	c.waitUntil("r answers clients", func() bool { return c.getNode("r").GetStatus().IsCaughtUp })
}

// The failed sync leaves a complete record in the log, as a kill between the sync and the witness does.
func TestInterruptedWriteIsNoRollback(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	var isFailing atomic.Bool
	c.replicas["b"].config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))
	c.formCluster("a", "b", "c")
	c.runLoad([]string{"a"}, func() {
		c.commitCommands("b", 5)
		isFailing.Store(true)
		c.waitUntil("b reports the failure", func() bool { return errors.Is(c.getNode("b").GetStatus().Err, syscall.EIO) })
	})
	c.crashReplicas("b", "c")
	isFailing.Store(false)
	c.startReplicas("b")
	c.requireEqualLedgers()
}

func startSoleVoterWithReader(t *testing.T) *cluster {
	c := newCluster(t, "a", "r")
	c.formCluster("a")
	require.NoError(t, c.addMember("a", c.getMember("r", consensus.RoleReader)))
	c.startReplicas("r")
	c.waitUntilReady("a", "r")
	return c
}

// requireWaitReason fails if the replica answers clients instead of waiting for expectedReason.
func (c *cluster) requireWaitReason(name, expectedReason string) {
	c.t.Helper()
	c.waitUntil(name+" reports its wait reason", func() bool {
		status := c.getNode(name).GetStatus()
		require.False(c.t, status.IsCaughtUp)
		return strings.Contains(status.WaitReason, expectedReason)
	})
}

func TestSoleVoterWithLostWritesWaitsForItsCurrentDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a")
	c.crashReplicas("a")
	restoreOldCopy := c.copyDisk("a")
	c.startReplicas("a")
	c.commitCommands("a", 5)
	c.crashReplicas("a")
	restoreCurrentCopy := c.copyDisk("a")
	restoreOldCopy()
	c.startReplicas("a")
	c.requireWaitReason("a", "it is the only voter")
	c.crashReplicas("a")
	restoreCurrentCopy()
	c.startReplicas("a")
	c.requireEqualLedgers()
}

func TestRebootedSoleVoterWaitsForItsReadReplica(t *testing.T) {
	t.Parallel()
	c := startSoleVoterWithReader(t)
	c.crashReplicas("a", "r")
	c.startReplicas("a")
	c.commitCommands("a", 1)
	c.cutPower("a")
	c.startReplicas("a")
	c.requireWaitReason("a", "only r ")
	c.startReplicas("r")
	c.requireEqualLedgers()
}
