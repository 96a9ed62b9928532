package core

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// diskCheckTimeout is how long a restarted replica waits for every other voter to check its disk
// before it relies on the ones that have answered.
const diskCheckTimeout = 1500 * time.Millisecond

// diskState detects disks that lost durable writes, this replica's or a peer's.
//
// Every envelope carries its sender's durable write count. Replicas store and gossip the highest
// count of each member as a mark. A process that recovered fewer writes than an earlier process of
// the same member reported has an old disk.
//
// Marks cannot help if all replicas that remember them are unreachable. So a log whose files are
// known to be copies takes no part in Raft until every other voter has answered.
type diskState struct {
	recoveredWriteCount uint64
	// marks is keyed by member id. The values are immutable.
	marks map[uint64]*wire.DiskMark
	// isChecked is true once the replica takes part in Raft.
	isChecked bool
	// isCopy is true until a copied log has applied an entry of resumeTerm or later.
	isCopy     bool
	resumeTerm uint64
	// voterLogs holds the last entry of each other voter, as last reported while isCopy.
	voterLogs map[uint64]entryID
}

func newDiskState(state *wire.ReplicaState, isEmpty bool) diskState {
	disk := diskState{
		recoveredWriteCount: state.WriteCount,
		marks:               map[uint64]*wire.DiskMark{},
		isChecked:           isEmpty,
		isCopy:              state.IsCopy,
		voterLogs:           map[uint64]entryID{},
	}
	for _, mark := range state.PeerMarks {
		disk.marks[mark.MemberId] = mark
	}
	return disk
}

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

// checkEnvelope checks the cluster id, processes the marks, and reports whether to read the body.
func (c *Core) checkEnvelope(senderName string, envelope *wire.Envelope) bool {
	if c.haltReason != nil || envelope.GetSender().GetIncarnation() == 0 || senderName == c.name {
		return false
	}
	if clusterID := c.knownTable.GetClusterId(); clusterID != 0 && envelope.ClusterId != 0 && envelope.ClusterId != clusterID {
		if peer := c.getPeer(senderName); peer != nil && !peer.isForeign {
			peer.isForeign = true
			c.logger.Error("ignoring a peer whose data directory belongs to another cluster", "peer", senderName)
		}
		return false
	}
	if isRemoved(c.knownTable, senderName) {
		// Its key may be in other hands by now, and a mark can make a replica erase its log.
		return envelope.GetPing() != nil
	}
	c.recordMark(envelope.Recipient)
	if c.isSenderDiskCurrent(envelope) {
		c.recordMark(envelope.Sender)
	}
	return c.haltReason == nil
}

func (c *Core) isSenderDiskCurrent(envelope *wire.Envelope) bool {
	return !hasLostWrites(c.disk.marks[envelope.Sender.MemberId], envelope.Sender.Incarnation, envelope.RecoveredWriteCount)
}

// isFromMember reports whether this replica may act on an envelope that is not a ping.
func (c *Core) isFromMember(senderName string, envelope *wire.Envelope) bool {
	member := findMemberByID(c.knownTable, envelope.Sender.MemberId)
	return c.disk.isChecked && member != nil && member.Name == senderName && c.isSenderDiskCurrent(envelope)
}

// checkDisk decides when a restarted replica may take part in Raft.
func (c *Core) checkDisk() {
	disk := &c.disk
	if disk.isChecked && !disk.isCopy {
		return
	}
	pings := c.getVoterPings()
	hasAllAnswers := !disk.isChecked && c.hasAllAnswers(pings)
	if disk.isCopy {
		for memberID, ping := range pings {
			disk.voterLogs[memberID] = entryID{term: ping.LastTerm, index: ping.LastIndex}
		}
	}
	switch isLate := c.now >= diskCheckTimeout; {
	case !disk.isCopy:
		disk.isChecked = hasAllAnswers || isLate
	case disk.isChecked:
		if c.log.applied.term >= disk.resumeTerm {
			disk.isCopy = false
			c.scheduleStateWrite()
		}
	case hasAllAnswers && c.table.Index == c.knownTable.Index:
		c.resumeCopy(pings)
	case isLate && c.hasActiveLeader(pings):
		c.Halt(fmt.Errorf("%w: its log files are copies that not every voter can check", ErrMustRejoin))
	}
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
	if voterIDs := getVoterIDs(c.knownTable); len(voterIDs) > 1 {
		return !slices.ContainsFunc(voterIDs, func(memberID uint64) bool { return memberID != c.id && voterPings[memberID] == nil })
	}
	// The table of a sole voter may date from before the cluster grew, so it asks whomever it can name.
	c.addSeedPeers()
	for _, peer := range c.peers {
		if !c.isReachable(peer, quorumTimeout) && !findMemberByName(c.knownTable, peer.name).GetIsReader() {
			return false
		}
	}
	// Members that it cannot name ping it by themselves.
	return !c.disk.isCopy || len(c.peers) > 0 || c.now >= diskCheckTimeout
}

func (c *Core) hasActiveLeader(pings map[uint64]*wire.Ping) bool {
	for memberID, ping := range pings {
		if ping.LeaderId == memberID && time.Duration(ping.QuorumAge) < recentContactTimeout {
			return true
		}
	}
	return false
}

// resumeCopy lets a copied log take part. Peers store marks lazily, so the log may still have lost
// votes and entries. A term above every voter's makes lost votes irrelevant, and mayVoteFor covers
// lost entries.
func (c *Core) resumeCopy(pings map[uint64]*wire.Ping) {
	c.disk.isChecked = true
	c.logger.Info("the log files are copies, and no voter remembers a later state")
	if len(pings) == 0 {
		return
	}
	c.disk.resumeTerm = c.term + 1
	for _, ping := range pings {
		c.disk.resumeTerm = max(c.disk.resumeTerm, ping.Term+1)
	}
	// Raft adopts the term of any message. This type has no other effect on a follower.
	senderID := slices.Min(slices.Collect(maps.Keys(pings)))
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &senderID, Term: new(c.disk.resumeTerm)})
}

// mayVoteFor reports whether this replica may vote for a log that ends at candidate. Every committed
// entry that a copy lost is in another voter's log, so a copy votes only for the most up-to-date one.
func (c *Core) mayVoteFor(candidate entryID) bool {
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
