package consensus_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
)

// copyDisk copies a stopped replica's log and state, and returns a function that restores the copy.
func (c *cluster) copyDisk(name string) (restore func()) {
	r := c.replicas[name]
	directory, state := filepath.Join(c.t.TempDir(), "copy"), r.ledger.cloneDurable()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(r.config.Directory)))
	return func() {
		require.NoError(c.t, errors.Join(os.RemoveAll(r.config.Directory), os.Rename(directory, r.config.Directory)))
		r.ledger = state
	}
}

func TestDamagedDiskRejoinsFromASnapshot(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, r *replica, restoreOldCopy func()){
		"empty": func(t *testing.T, r *replica, _ func()) {
			require.NoError(t, os.RemoveAll(r.config.Directory))
			r.ledger = &ledger{}
		},
		"old copy":     func(_ *testing.T, _ *replica, restoreOldCopy func()) { restoreOldCopy() },
		"missing log":  func(t *testing.T, r *replica, _ func()) { require.NoError(t, os.RemoveAll(r.config.Directory)) },
		"lost state":   func(_ *testing.T, r *replica, _ func()) { r.ledger = &ledger{} },
		"flipped byte": func(t *testing.T, r *replica, _ func()) { editSegment(t, r, flipMiddleByte) },
		"truncated log": func(t *testing.T, r *replica, _ func()) {
			editSegment(t, r, func(data []byte) []byte { return data[:getUsedLength(data)/2] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a", "b", "c")
			c.crashReplicas("a")
			restoreOldCopy := c.copyDisk("a")
			c.startReplicas("a")
			c.waitUntilReady("a", "b", "c")
			c.commitCommands("a", 30)
			c.crashReplicas("a")
			damage(t, c.replicas["a"], restoreOldCopy)
			c.startReplicas("a")
			c.requireEqualLedgers()
			if c.replicas["a"].ledger.getInstallCount() == 0 {
				t.Fatal("the replica continued with its damaged disk")
			}
			c.crashReplicas("b")
			c.waitUntilReady("a", "c")
			c.commitCommands("a", 1)
		})
	}
}

func getUsedLength(data []byte) int {
	length := len(data)
	for data[length-1] == 0 {
		length--
	}
	return length
}

func flipMiddleByte(data []byte) []byte {
	data[getUsedLength(data)/2] ^= 1
	return data
}

// editSegment rewrites the replica's first segment in place.
func editSegment(t *testing.T, r *replica, edit func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(r.config.Directory, "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], edit(data), 0o600))
}

func TestOldCopyDoesNotFormAMajorityWithThePeerThatMissedItsWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.crashReplicas("b", "c")
	restoreOldCopy := c.copyDisk("b")
	c.startReplicas("b")
	c.waitUntilReady("a", "b")
	c.commitCommands("a", 5)
	c.crashReplicas("a", "b")
	restoreOldCopy()
	c.startReplicas("b", "c")
	c.waitUntil("c has given up on a quorum", func() bool { return c.getNode("c").GetStatus().IsCaughtUp })
	_, err := c.getNode("c").Propose(c.newContext(), c.newCommand())
	require.ErrorIs(t, err, consensus.ErrNoQuorum)
	if c.getNode("b").GetStatus().IsCaughtUp {
		t.Fatal("the old copy answers clients")
	}
	c.startReplicas("a")
	c.requireEqualLedgers()
}

func TestWholeClusterCanBeMovedToOtherDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.commitCommands("b", 5)
	c.crashReplicas("a", "b", "c")
	for name := range c.replicas {
		c.copyDisk(name)()
	}
	c.startReplicas("a", "b", "c")
	c.requireEqualLedgers()
}

func TestDiskFailureStopsOneReplicaAndLosesNothing(t *testing.T) {
	t.Parallel()
	for failure, kind := range map[syscall.Errno]errorfs.OpKind{syscall.ENOSPC: errorfs.OpFileWriteAt, syscall.EIO: errorfs.OpFileSyncData} {
		t.Run(failure.Error(), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "a", "b", "c")
			var isFailing atomic.Bool
			c.replicas["a"].config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == kind {
					return failure
				}
				return nil
			}))
			c.formCluster("a", "b", "c")
			node := c.getNode("a")
			c.runLoad([]string{"b", "c"}, func() {
				isFailing.Store(true)
				c.waitUntil("the replica reports the failure", func() bool { return errors.Is(node.GetStatus().Err, failure) })
				c.waitUntilReady("b", "c")
			})
			_, err := node.Propose(c.newContext(), c.newCommand())
			require.ErrorIs(t, err, consensus.ErrNoQuorum)
			require.ErrorIs(t, err, failure)
			c.crashReplicas("a")
			isFailing.Store(false)
			c.startReplicas("a")
			c.requireEqualLedgers()
		})
	}
}

func TestVoterWithoutStateKeepsItsLogAndItsVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a", "b", "c")
	c.crashReplicas("a")
	c.waitUntilReady("b", "c")
	c.commitCommands("b", 20)
	// Of the running voters only b has those commands, so it must lead before it has a state.
	c.crashReplicas("b", "c")
	c.replicas["b"].ledger = &ledger{}
	c.startReplicas("b")
	require.ErrorIs(t, c.getNode("b").ReadBarrier(c.newContext()), consensus.ErrNoQuorum)
	c.startReplicas("a")
	c.requireEqualLedgers()
	c.commitCommands("b", 1)
	c.startReplicas("c")
	c.requireEqualLedgers()
}

func TestLostStateIsRebuiltUnderLoadAndCompaction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	for _, r := range c.replicas {
		r.config.RetainedLogBytes, r.config.ArchiveBytes = 1024, 16<<10
	}
	c.formCluster("a", "b", "c")
	for _, missedCount := range []int{0, 100} {
		c.crashReplicas("c")
		c.commitCommands("a", missedCount)
		c.replicas["c"].ledger = &ledger{}
		c.startReplicas("c")
		c.runLoad([]string{"a", "b"}, func() {
			c.waitUntil("c has a state", func() bool { return c.replicas["c"].ledger.getInstallCount() > 0 })
		})
		c.requireEqualLedgers()
	}
}

func TestCorruptArchivedEntriesAreReplacedByASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c")
	for _, r := range c.replicas {
		r.config.RetainedLogBytes = 1024
	}
	c.formCluster("a", "b", "c")
	c.crashReplicas("c")
	c.commitCommands("a", 100)
	damagedIndex := c.getNode("a").GetStatus().AppliedIndex
	for _, name := range []string{"a", "b"} {
		c.waitUntil(name+" has archived the entries", func() bool {
			c.commitCommands(name, 1)
			return c.replicas[name].ledger.cloneDurable().current.Index > damagedIndex
		})
		// The log is open, so only one byte is rewritten.
		file, err := os.OpenFile(filepath.Join(c.replicas[name].config.Directory, "0000000000000001.log"), os.O_RDWR, 0)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("C"), int64(bytes.Index(data, []byte("command "))))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	c.startReplicas("c")
	c.requireEqualLedgers()
	require.Positive(t, c.replicas["c"].ledger.getInstallCount())
}
