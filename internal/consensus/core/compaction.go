package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"causal.example/causal/internal/consensus/wire"
)

const (
	defaultRetainedLogBytes = 32 << 20
	// The log is compacted at compactionFactor times the retained size. While a reachable follower
	// needs the entries, for example during a snapshot, it may grow to maxLogFactor times that size.
	compactionFactor   = 2
	maxLogFactor       = 16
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
	term, err := c.log.Term(index)
	if err == nil {
		err = c.log.Compact(index)
	}
	if err != nil {
		c.Halt(err)
		return
	}
	table := c.log.getTableAt(index)
	c.log.endOffsets = c.log.endOffsets[index-c.log.baseIndex:]
	c.log.baseIndex, c.log.tables = index, c.log.tables[slices.Index(c.log.tables, table):]
	c.writer.next.base = &wire.LogBase{Index: index, Term: term, Table: table}
}

// chooseCompactionIndex returns the index of the last entry to discard, or 0 to discard none.
func (c *Core) chooseCompactionIndex() uint64 {
	if c.applier.acceptedSnapshot != nil {
		return 0
	}
	index := min(c.log.findIndexBefore(c.compaction.retainedBytes), c.log.applied.index)
	if c.log.getByteCount() < maxLogFactor*c.compaction.retainedBytes && c.isNeededByFollower(index) {
		return 0
	}
	return index
}

// isApplyBacklogFull reports whether the replica must stop taking entries, to bound its memory, until
// its state machine has applied or flushed the ones that it holds.
func (c *Core) isApplyBacklogFull() bool {
	return c.log.getByteCount() > 2*maxLogFactor*c.compaction.retainedBytes && (c.applier.running != nil || c.compaction.isFlushing)
}

// isNeededByFollower reports whether compaction up to index would force a reachable follower to
// receive a snapshot, or a second one. A voter that does not lead now may have to send it later.
func (c *Core) isNeededByFollower(index uint64) (isNeeded bool) {
	needsEntries := func(peer *peerState, storedIndex uint64) bool {
		return c.isReachable(peer, quorumTimeout) && storedIndex >= c.log.baseIndex && storedIndex < index
	}
	// A new leader needs the pings too, since Raft first assumes that every follower has its whole log.
	isNeeded = slices.Contains(getVoterIDs(c.table), c.id) && slices.ContainsFunc(c.peers, func(peer *peerState) bool {
		return !peer.ping.GetIsJoining() && needsEntries(peer, peer.ping.GetLastIndex())
	})
	if !c.isLeader() {
		return isNeeded
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		storedIndex := progress.Next - 1
		if progress.State == tracker.StateReplicate {
			storedIndex = progress.Match
		}
		isNeeded = isNeeded || needsEntries(c.getPeerByID(id), storedIndex)
	})
	return isNeeded
}
