package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	defaultRetainedLogBytes = 32 << 20
	// The log is compacted at compactionFactor times the retained size. Entries are kept for a
	// follower that is behind by less than maxLogFactor times that size, for example during an outage
	// or a snapshot, unless it has been silent for retentionTimeout.
	compactionFactor   = 2
	maxLogFactor       = 16
	retentionTimeout   = 10 * time.Minute
	compactionInterval = 250 * time.Millisecond
)

type compactionState struct {
	retainedBytes int
	nextCheckAt   time.Duration
	isFlushing    bool
}

func newCompactionState(retainedBytes int) compactionState {
	return compactionState{retainedBytes: cmp.Or(retainedBytes, defaultRetainedLogBytes)}
}

// startCompaction asks for a flush if the log can be shortened afterwards.
func (c *Core) startCompaction() {
	state := &c.compaction
	if state.isFlushing || c.now < state.nextCheckAt || c.log.getByteCount() < compactionFactor*state.retainedBytes {
		return
	}
	state.nextCheckAt = c.now + compactionInterval
	if c.chooseCompactionIndex() > c.log.baseIndex {
		state.isFlushing, c.output.ShouldFlush = true, true
	}
}

// FinishFlush reports that the state machine is durable up to flushedIndex.
func (c *Core) FinishFlush(flushedIndex uint64) {
	c.compaction.isFlushing = false
	index := min(flushedIndex, c.chooseCompactionIndex())
	if c.haltReason != nil || index <= c.log.baseIndex {
		return
	}
	if err := c.log.Compact(index); err != nil {
		c.Halt(err)
		return
	}
	base := c.log.describeBase(index)
	c.log.endOffsets = c.log.endOffsets[index-c.log.baseIndex:]
	c.log.baseIndex, c.log.tables = index, c.log.tables[slices.Index(c.log.tables, base.Table):]
	c.writer.next.base = base
}

// chooseCompactionIndex returns the index of the last entry to discard, or 0 to discard none.
func (c *Core) chooseCompactionIndex() uint64 {
	if c.applier.acceptedSnapshot != nil {
		return 0
	}
	retainedBytes := c.compaction.retainedBytes
	index := min(c.log.findIndexBefore(retainedBytes), c.log.applied.index)
	followerIndex := c.findLowestFollowerIndex()
	switch {
	case followerIndex >= index:
		return index
	case c.log.getByteCount()-c.log.getByteCountAfter(followerIndex) < retainedBytes:
		// Each compaction costs a flush, so it does not follow a follower in smaller steps.
		return 0
	default:
		return followerIndex
	}
}

// isApplyBacklogFull reports whether the replica must stop taking entries, to bound its memory, until
// its state machine has applied or flushed the ones that it holds.
func (c *Core) isApplyBacklogFull() bool {
	return c.log.getByteCount() > 2*maxLogFactor*c.compaction.retainedBytes && (c.applier.running != nil || c.compaction.isFlushing)
}

// findLowestFollowerIndex returns the highest index up to which compaction forces no snapshot, or no
// second one, on a follower for which entries are kept. A voter that does not lead now keeps them too,
// since it may have to send them later.
func (c *Core) findLowestFollowerIndex() uint64 {
	lowestIndex := c.log.getDurableIndex()
	keepEntriesAfter := func(peer *peerState, index uint64) {
		if peer != nil && peer.ping != nil && c.now-peer.pingReceivedAt < retentionTimeout && index >= c.log.baseIndex &&
			index < lowestIndex && c.log.getByteCountAfter(index) < maxLogFactor*c.compaction.retainedBytes {
			lowestIndex = index
		}
	}
	// A new leader needs the pings too, since Raft first assumes that every follower has its whole log.
	if slices.Contains(getVoterIDs(c.table), c.id) {
		for _, peer := range c.peers {
			if peer.ping.GetLastIndex() >= c.log.baseIndex {
				// A power loss or another leader can remove the entries above the stored commit index.
				keepEntriesAfter(peer, max(peer.ping.GetDurableCommit(), c.log.baseIndex))
			}
		}
	}
	if !c.isLeader() {
		return lowestIndex
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		storedIndex := progress.Next - 1
		if progress.State == tracker.StateReplicate {
			storedIndex = progress.Match
		}
		keepEntriesAfter(c.getPeerByID(id), storedIndex)
	})
	return lowestIndex
}
