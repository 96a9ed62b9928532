package core

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// diskCheckTimeout is how long a restarted replica waits for every other voter to check its disk
	// before it relies on the ones that have answered.
	diskCheckTimeout = 1500 * time.Millisecond
	// copyRetirementTimeout is how long a leader waits before it retires the id of an unchecked copy, which then
	// copies the whole state again. The links of a rebooted machine come up seconds apart.
	copyRetirementTimeout = 15 * time.Second
	// A voter that then starts an election skips between minSkippedTermCount and twice as many terms. If its
	// disk is old, the terms that it has forgotten are not used again, so that a fork can be detected.
	minSkippedTermCount = 4096
	// writeCountTermShift leaves room for 2^32 writes per term. See retireOldMarks.
	writeCountTermShift = 32
)

// diskState detects disks that lost durable writes, this replica's or a peer's.
//
// Every envelope carries its sender's durable write count. Replicas store and gossip the highest
// count of each member as a mark. A process that recovered fewer writes than an earlier process of
// the same member reported has an old disk.
//
// Marks cannot help if all replicas that remember them are unreachable. So a log that may be a copy, because
// of its files or for lack of a current witness, takes no part in Raft until every other voter has answered.
// It is kept until a leader has retired its id (planCopyRetirement), because other copies need its answer until then.
type diskState struct {
	// recoveredWriteCount is the write count found at startup, or minWriteCount once that is durable.
	recoveredWriteCount uint64
	// minWriteCount is a lower bound of the count of the next write.
	minWriteCount uint64
	// marks is keyed by member id. The values are immutable.
	marks map[uint64]*wire.DiskMark
	// isChecked is true once the replica takes part in Raft.
	isChecked bool
	// mayVote is true once the replica takes part in elections too.
	mayVote bool
	// isCopy is true until a copied log has applied an entry of resumeTerm or later.
	isCopy bool
	// hasLostWrites is true if the copy is known to be old.
	hasLostWrites bool
	// isReplaced is true once another cluster has replaced this one. The replica halts when that is durable.
	isReplaced bool
	// resumeTerm is the term that skipTerms chose, until the replica has applied an entry of it or later.
	resumeTerm uint64
	// voterLogs holds the last entry of each other voter, as last reported while isCopy.
	voterLogs map[uint64]entryID
}

func newDiskState(state *wire.ReplicaState, isEmpty bool) diskState {
	disk := diskState{
		recoveredWriteCount: state.WriteCount,
		marks:               map[uint64]*wire.DiskMark{},
		isChecked:           isEmpty,
		mayVote:             isEmpty,
		isCopy:              state.IsCopy,
		hasLostWrites:       state.HasLostWrites,
		isReplaced:          state.IsReplaced,
		voterLogs:           map[uint64]entryID{},
	}
	for _, mark := range state.PeerMarks {
		disk.marks[mark.MemberId] = mark
	}
	return disk
}

func (d *diskState) isUncheckedCopy() bool { return d.isCopy && !d.isChecked }

func (c *Core) getOwnMark() *wire.DiskMark {
	return &wire.DiskMark{MemberId: c.id, Incarnation: c.incarnation, WriteCount: c.writer.durableState.GetWriteCount()}
}

// getPeerMarks returns the marks of the current members, in table order.
func (c *Core) getPeerMarks() []*wire.DiskMark {
	marks := make([]*wire.DiskMark, 0, len(c.disk.marks))
	for _, member := range c.knownTable.GetMembers() {
		if mark := c.disk.marks[member.Id]; mark != nil {
			marks = append(marks, mark)
		}
	}
	return marks
}

// hasLostWrites reports whether mark proves that a process started from an old disk.
func hasLostWrites(mark *wire.DiskMark, incarnation, recoveredWriteCount uint64) bool {
	return mark.GetIncarnation() != incarnation && mark.GetWriteCount() > recoveredWriteCount
}

// recordMark remembers a peer's mark, or checks this replica's disk against its own.
func (c *Core) recordMark(mark *wire.DiskMark) {
	switch memberID := mark.GetMemberId(); {
	case memberID == c.id && mark.Incarnation == c.incarnation:
		if writeCount := c.writer.durableState.GetWriteCount(); mark.WriteCount > writeCount {
			c.Halt(fmt.Errorf("%w: it has made %d writes but a peer remembers %d, so its memory was rolled back",
				ErrMustRejoin, writeCount, mark.WriteCount))
		}
	case memberID == c.id:
		if hasLostWrites(mark, c.incarnation, c.disk.recoveredWriteCount) {
			c.Halt(fmt.Errorf("%w: its disk holds %d writes but a peer remembers %d",
				ErrMustRejoin, c.disk.recoveredWriteCount, mark.WriteCount))
		}
	case mark.GetWriteCount() > c.disk.marks[memberID].GetWriteCount() && findMemberByID(c.knownTable, memberID) != nil:
		c.disk.marks[memberID] = mark
		c.scheduleLazyWrite()
	}
}

// recordMarks processes the marks in ping. They are facts about the past, so those of a dead process count.
func (c *Core) recordMarks(ping *wire.Ping) {
	for _, mark := range ping.Marks {
		c.recordMark(mark)
	}
	if c.isDiskCurrent(ping) {
		c.recordMark(ping.Sender)
	}
}

// isDiskCurrent reports whether the sender of ping has every write that this replica knows of.
func (c *Core) isDiskCurrent(ping *wire.Ping) bool {
	return !hasLostWrites(c.disk.marks[ping.Sender.MemberId], ping.Sender.Incarnation, ping.RecoveredWriteCount)
}

// checkDisk decides when a restarted replica may take part in Raft, and when it may vote.
func (c *Core) checkDisk() {
	disk := &c.disk
	if disk.mayVote && !disk.isCopy && disk.resumeTerm == 0 {
		return
	}
	pings, isLate := c.getVoterPings(), c.now >= diskCheckTimeout
	if disk.isCopy {
		for memberID, ping := range pings {
			disk.voterLogs[memberID] = entryID{term: ping.LastTerm, index: ping.LastIndex}
		}
	}
	switch {
	case disk.mayVote:
		if c.log.applied.term >= disk.resumeTerm {
			c.retireOldMarks()
		}
	case !disk.isCopy:
		c.checkOriginal(pings, isLate)
	case c.hasAllAnswers(pings) && !slices.ContainsFunc(c.peers, c.hasNewerTable) && c.isKnownTableInALog(pings) && !c.hasLostCommittedWrites():
		c.resumeCopy(pings)
	}
}

func (c *Core) isSoleVoter() bool { return slices.Equal(getVoterIDs(c.knownTable), []uint64{c.id}) }

// hasLostCommittedWrites reports whether a copy lacks writes that no other voter has.
func (c *Core) hasLostCommittedWrites() bool { return c.disk.hasLostWrites && c.isSoleVoter() }

// hasNewerTable reports whether the next ping of peer will bring a table, which may have other voters to ask.
func (c *Core) hasNewerTable(peer *peerState) bool {
	return c.isReachable(peer, quorumTimeout) && peer.ping.GetTableIndex() > c.knownTable.Index && !isRemoved(c.knownTable, peer.name)
}

// isKnownTableInALog reports whether this replica or a voter in pings has committed the known table, and so has
// every entry that the voters of earlier tables committed.
func (c *Core) isKnownTableInALog(pings map[uint64]*wire.Ping) bool {
	for _, ping := range pings {
		if ping.CommittedIndex >= c.knownTable.Index {
			return true
		}
	}
	return c.table.Index == c.knownTable.Index
}

// checkOriginal admits a log whose files and witness show no sign of a rollback. If a voter stays away, the replica
// goes on without its answer, or two crashes and one restart would stop the cluster.
func (c *Core) checkOriginal(pings map[uint64]*wire.Ping, isLate bool) {
	disk, voterIDs := &c.disk, getVoterIDs(c.knownTable)
	hasAllAnswers := c.hasAllAnswers(pings)
	disk.isChecked = hasAllAnswers || isLate
	switch {
	case !disk.isChecked:
	case hasAllAnswers || hasActiveLeader(pings) || len(voterIDs) == 1 || !slices.Contains(voterIDs, c.id):
		disk.mayVote = true
	case len(pings) > 0:
		c.logger.Warn("voting although not every voter has checked this replica's disk")
		c.skipTerms(pings, minSkippedTermCount+c.random.Uint64N(minSkippedTermCount))
	}
}

// retireOldMarks ends the check of a disk that has applied an entry of resumeTerm or later. Its log is that
// of a majority now, so erasing it for a mark that arrives late would only lose a good copy. The write
// count therefore jumps above those of the earlier terms.
func (c *Core) retireOldMarks() {
	disk := &c.disk
	disk.minWriteCount, disk.resumeTerm, disk.isCopy = disk.resumeTerm<<writeCountTermShift, 0, false
	c.scheduleStateWrite()
}

// getVoterPings returns the pings of the other voters that have heard from this process, by member id.
func (c *Core) getVoterPings() map[uint64]*wire.Ping {
	pings := map[uint64]*wire.Ping{}
	for _, memberID := range getVoterIDs(c.knownTable) {
		if ping := c.getRecentPing(memberID, quorumTimeout); ping != nil {
			pings[memberID] = ping
		}
	}
	return pings
}

// hasAllAnswers reports whether every replica that could know of lost writes has checked this process.
func (c *Core) hasAllAnswers(voterPings map[uint64]*wire.Ping) bool {
	if len(getVoterIDs(c.knownTable)) > 1 {
		// A retired id never answers. The entries that it acknowledged precede the known table: see isKnownTableInALog.
		return !slices.ContainsFunc(c.knownTable.Members, func(member *wire.MemberRecord) bool {
			return isVoter(member) && member.Id != c.id && voterPings[member.Id] == nil
		})
	}
	// The table of a sole voter may date from before the cluster grew, so it asks whomever it can name.
	c.addSeedPeers()
	if slices.ContainsFunc(c.peers, c.isAwaitedBySoleVoter) {
		return false
	}
	// Members that it cannot name ping it by themselves. A log that was just bootstrapped has none.
	isNew := c.disk.recoveredWriteCount == 1 && !c.disk.isCopy
	return isNew || len(c.peers) > 0 || c.now >= diskCheckTimeout
}

// isAwaitedBySoleVoter is false for a peer without an address, which no table lists and which cannot be answered.
// A read replica is awaited only by a voter whose log is a copy, since no other replica remembers that voter's writes.
func (c *Core) isAwaitedBySoleVoter(peer *peerState) bool {
	if peer.address == "" || c.isReachable(peer, quorumTimeout) {
		return false
	}
	return c.disk.isCopy && c.isSoleVoter() || !findMemberByName(c.knownTable, peer.name).GetIsReader()
}

// hasActiveLeader reports whether a voter has recent evidence of a leader with a majority.
func hasActiveLeader(pings map[uint64]*wire.Ping) bool {
	for _, ping := range pings {
		if isLeaderActive(ping) {
			return true
		}
	}
	return false
}

func isLeaderActive(ping *wire.Ping) bool {
	return ping.LeaderId != 0 && time.Duration(ping.QuorumAge) < recentContactTimeout
}

// resumeCopy lets a copied log take part. Peers store marks lazily, so the log may still have lost
// votes and entries. A term above every voter's makes lost votes irrelevant, and mayVoteFor covers
// lost entries.
func (c *Core) resumeCopy(pings map[uint64]*wire.Ping) {
	c.disk.isChecked, c.disk.mayVote = true, true
	c.logger.Info("no voter remembers a later state of this log")
	if len(pings) > 0 {
		c.skipTerms(pings, 1)
	}
}

// skipTerms moves the replica to termCount terms above its own and those in pings, where it may vote.
func (c *Core) skipTerms(pings map[uint64]*wire.Ping, termCount uint64) {
	highestTerm := c.term
	for _, ping := range pings {
		highestTerm = max(highestTerm, ping.Term)
	}
	c.disk.mayVote, c.disk.resumeTerm = true, highestTerm+termCount
	// Raft adopts the term of any message. This type has no other effect on a follower.
	// The sender is this replica, because Raft drops a response from an id that the applied table lacks.
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(c.id), Term: new(c.disk.resumeTerm)})
}

// mayVoteFor reports whether this replica may vote for a log that ends at candidate. Every committed
// entry that a copy lost is in another voter's log, so a copy votes only for the most up-to-date one.
func (c *Core) mayVoteFor(candidate entryID) bool {
	if !c.disk.mayVote || c.isBehindCommitted(candidate) {
		return false
	}
	if !c.disk.isCopy {
		return true
	}
	for _, last := range c.disk.voterLogs {
		if candidate.isBehind(last) {
			return false
		}
	}
	return true
}
