package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

const (
	defaultRetainedLogBytes = 32 << 20
	defaultArchiveBytes     = 2 << 30
	// The log in memory is compacted at compactionFactor times the retained size. At backlogFactor times
	// that size, the replica takes no more entries until it has applied and flushed some.
	compactionFactor = 2
	backlogFactor    = 8
	// retentionTimeout is how long entries stay in the archive for a silent member.
	retentionTimeout   = 10 * time.Minute
	compactionInterval = 250 * time.Millisecond
)

type compactionState struct {
	retainedBytes int
	archiveBytes  int
	nextCheckAt   time.Duration
	isFlushing    bool
}

func newCompactionState(config Config) compactionState {
	return compactionState{
		retainedBytes: cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes),
		archiveBytes:  cmp.Or(config.ArchiveBytes, defaultArchiveBytes),
	}
}

// startCompaction shortens the archive, and asks for a flush if the log can be shortened afterwards.
func (c *Core) startCompaction() {
	state := &c.compaction
	if state.isFlushing || c.now < state.nextCheckAt || c.applier.acceptedSnapshot != nil || c.applier.isStateLost {
		return
	}
	state.nextCheckAt = c.now + compactionInterval
	if index := c.chooseArchiveBase(); index > c.log.archive.baseIndex {
		c.storeLogBase(index)
	}
	if c.log.getByteCount() >= compactionFactor*state.retainedBytes && c.chooseCompactionIndex() > c.log.baseIndex {
		state.isFlushing, c.output.ShouldFlush = true, true
	}
}

// FinishFlush reports that the state machine is durable up to flushedIndex.
func (c *Core) FinishFlush(flushedIndex uint64) {
	c.compaction.isFlushing = false
	index := min(flushedIndex, c.chooseCompactionIndex())
	if c.haltReason != nil || index <= c.log.baseIndex || c.applier.acceptedSnapshot != nil {
		return
	}
	if err := c.log.moveToArchive(index); err != nil {
		c.Halt(err)
		return
	}
	c.storeLogBase(c.chooseArchiveBase())
}

// storeLogBase discards the entries up to archiveBase, and schedules the write of the log's bounds.
func (c *Core) storeLogBase(archiveBase uint64) {
	c.log.archive.discardUpTo(archiveBase)
	c.writer.next.base = c.log.describeBase(c.log.baseIndex)
	c.writer.next.base.ArchivedCount = c.log.baseIndex - archiveBase
}

// chooseCompactionIndex returns the index of the last entry to remove from memory, or 0 to remove none.
func (c *Core) chooseCompactionIndex() uint64 {
	return min(c.log.findIndexBefore(c.compaction.retainedBytes), c.log.applied.index)
}

// isApplyBacklogFull reports whether the replica must stop taking entries, to bound its memory, until
// its state machine has applied or flushed the ones that it holds.
func (c *Core) isApplyBacklogFull() bool {
	isBusy := c.applier.running != nil || c.compaction.isFlushing
	return isBusy && c.log.getByteCount() > backlogFactor*c.compaction.retainedBytes
}

// chooseArchiveBase returns the highest index up to which the archive can be discarded without forcing a
// snapshot, or a second one, on a member that is less than archiveBytes behind. A voter that does not lead
// keeps an archive too, since it may have to send the entries later.
func (c *Core) chooseArchiveBase() uint64 {
	lowestIndex, archiveBase := c.log.baseIndex, c.log.archive.baseIndex
	if lowestIndex == archiveBase || !slices.Contains(getVoterIDs(c.table), c.id) {
		return lowestIndex
	}
	for _, member := range c.knownTable.Members {
		peer := c.getPeer(member.Name)
		if peer == nil || member.Id == 0 || peer.isForked || c.now-peer.pingReceivedAt > retentionTimeout {
			continue
		}
		index, isNeeded := c.findNeededIndex(member.Id, peer)
		index = max(index, archiveBase)
		if isNeeded && index < lowestIndex && c.log.getByteCountAfter(index) < c.compaction.archiveBytes {
			lowestIndex = index
		}
	}
	return lowestIndex
}

// findNeededIndex returns the index after which a member may have to be sent every entry.
func (c *Core) findNeededIndex(memberID uint64, peer *peerState) (index uint64, isNeeded bool) {
	progress := c.getProgress(memberID)
	if progress.State == tracker.StateSnapshot {
		return progress.PendingSnapshot, true
	}
	if peer.ping != nil && peer.ping.LastIndex < c.log.archive.baseIndex && !c.isReachable(peer, quorumTimeout) {
		// It needs a snapshot, which will be taken after its return.
		return 0, false
	}
	// A power loss or another leader can remove the entries above the stored commit index.
	index = peer.ping.GetDurableCommit()
	if progress.Match > 0 {
		// After a lost append, Raft goes back to the last acknowledgement, which can be older than the ping.
		index = min(index, progress.Match)
	}
	return index, true
}
