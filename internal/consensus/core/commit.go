package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"causal.example/causal/internal/consensus/wire"
)

// This file holds the two cases in which a follower commits without the leader's commit index.

// raiseDurableIndex lets voters commit half a round trip after an append instead of one and a half.
// Where two voters are a majority, an entry of the current term that the leader and one follower have
// stored is committed, whether or not the leader knows it yet.
func (c *Core) raiseDurableIndex() {
	if c.isLeader() && getMajority(len(getVoterIDs(c.table))) == 2 && !c.hasUnappliedTable() {
		c.leaderDurableIndex = max(c.leaderDurableIndex, c.log.getDurableIndex())
	}
}

// needsDurableIndex reports whether peer is a voter that this leader has not told its durable index.
func (c *Core) needsDurableIndex(peer *peerState) bool {
	if !c.isLeader() || peer.announcedIndex >= c.leaderDurableIndex {
		return false
	}
	member := findMemberByID(c.table, peer.memberID)
	return member != nil && isVoter(member)
}

func (c *Core) hasUnannouncedIndex() bool { return slices.ContainsFunc(c.peers, c.needsDurableIndex) }

// announceDurableIndex sends the durable index to the voters to which no append has carried it.
func (c *Core) announceDurableIndex() {
	for _, peer := range c.peers {
		if c.needsDurableIndex(peer) {
			peer.announcedIndex = c.leaderDurableIndex
			announcement := &wire.DurableIndex{Term: c.term, Index: peer.announcedIndex}
			body := &wire.Envelope_DurableIndex{DurableIndex: announcement}
			c.sendToMember(peer.memberID, EntryStream, &wire.Envelope{Body: body})
		}
	}
}

func (c *Core) receiveDurableIndex(senderID, term, index uint64) {
	if senderID == c.leaderID && term == c.term {
		c.leaderDurableIndex = max(c.leaderDurableIndex, index)
		c.commitDurableEntries()
	}
}

// commitDurableEntries commits what both this follower and the leader have stored.
func (c *Core) commitDurableEntries() {
	index := min(c.leaderDurableIndex, c.log.getDurableIndex())
	// An entry of an earlier term can still be replaced although a majority has stored it.
	if !c.isLeader() && index > c.writer.commit && c.log.hasDurableEntry(entryID{term: c.term, index: index}) {
		c.advanceCommit(index)
	}
}

// commitKnownTable commits the log up to the known table, if the leader that committed it failed
// before it told this replica. Otherwise the only electable log could wait for a removed voter.
func (c *Core) commitKnownTable() {
	id := entryID{term: c.knownTable.GetTerm(), index: c.knownTable.GetIndex()}
	// While a write is pending, Raft may have replaced the durable entry.
	isLogDurable := c.writer.running == nil && !c.writer.next.isCounted && !c.raft.HasReady()
	if id.index > c.writer.commit && isLogDurable && c.log.hasDurableEntry(id) {
		c.advanceCommit(id.index)
	}
}

// advanceCommit raises a follower's commit index to an entry of its log that is known to be committed.
func (c *Core) advanceCommit(index uint64) {
	// Raft has no call for this, but a heartbeat does nothing else. Its sender becomes the leader, so
	// without a leader an id that no member has stands in, and is forgotten again.
	const placeholderID = 1<<63 + 1
	senderID := c.leaderID
	if senderID == 0 {
		senderID = placeholderID
	}
	_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &senderID, Term: new(c.term), Commit: &index, Context: []byte{0}})
	if senderID == placeholderID {
		c.forgetLeader()
	}
}

// isLocalHeartbeatResponse reports whether message answers advanceCommit. Real heartbeats have no context.
func isLocalHeartbeatResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}

// isRedundantAppend reports whether an append would only tell a voter a commit index that the announced
// durable index implies. Under load these and their responses are a third of all messages. Raft also
// probes with empty appends, so one passes whenever no entries were sent for a tick.
func (c *Core) isRedundantAppend(message *raftpb.Message) bool {
	peer := c.getPeerByID(message.GetTo())
	switch {
	case peer == nil:
		return false
	case len(message.Entries) > 0:
		peer.entriesSentAt = c.now
		return false
	}
	if c.now-peer.entriesSentAt >= TickInterval || message.GetCommit() > c.leaderDurableIndex {
		return false
	}
	progress := c.getProgress(message.GetTo())
	return !progress.IsLearner && progress.State == tracker.StateReplicate
}
