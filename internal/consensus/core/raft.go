package core

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxProbeBytes limits the entries in a probe. Raft repeats a probe after every heartbeat response,
// which would fill a slow link with copies of one large entry.
const maxProbeBytes = 64 << 10

func (c *Core) receiveRaftMessage(senderID uint64, message *raftpb.Message) {
	if message.GetFrom() != senderID || message.GetTo() != c.id || raft.IsLocalMsg(message.GetType()) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		return
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !c.mayVoteFor(entryID{term: message.GetLogTerm(), index: message.GetIndex()}) {
			return
		}
		if message.GetType() == raftpb.MsgPreVote && !c.admitPreVote(message) {
			return
		}
	case raftpb.MsgPreVoteResp:
		if c.election.hasYielded && !message.GetReject() {
			return
		}
	case raftpb.MsgApp:
		if c.isApplyBacklogFull() {
			// Without a response the leader pauses, and later sends the entries again.
			return
		}
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index never exceeds what this replica has acknowledged.
		if message.GetTerm() >= c.term && message.GetCommit() > c.log.last.index {
			c.Halt(fmt.Errorf("%w: its log ends at index %d but it had acknowledged index %d",
				ErrMustRejoin, c.log.last.index, message.GetCommit()))
			return
		}
	}
	c.stepRaft(message)
	if senderID == c.leaderID && message.GetTerm() == c.term {
		c.election.leaderContactAt = c.now
		if leader := c.getPeerByID(senderID); leader != nil && message.GetType() == raftpb.MsgHeartbeat {
			leader.nextPingAt = 0
		}
	}
}

func (c *Core) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a removed member, which is correctly ignored.
	_ = c.raft.Step(message)
	c.observeLeader()
}

// observeLeader updates term and leaderID. It follows every call that may change them.
func (c *Core) observeLeader() {
	status := c.raft.BasicStatus()
	if status.GetTerm() == c.term && status.Lead == c.leaderID {
		return
	}
	if status.GetTerm() != c.term {
		c.resetBulkTransfers()
		c.election.leaderlessTermCount++
	}
	if status.Lead != 0 {
		c.election.leaderlessTermCount = 0
	}
	c.term, c.leaderID = status.GetTerm(), status.Lead
	c.inbox = inboxState{}
	c.leaderDurableIndex = 0
	for _, peer := range c.peers {
		peer.sentIndex, peer.announcedIndex = 0, 0
	}
	c.proposer.hasUnsentBatches = true
	c.restartBarriers()
	c.resetElectionTimers()
	c.schedulePings()
	if c.leaderID != 0 {
		c.logger.Info("leader changed", "leader", c.getMemberName(c.leaderID), "term", c.term)
	}
}

// processReady runs Raft until it has no more work.
func (c *Core) processReady() {
	for c.haltReason == nil {
		if c.raft.HasReady() {
			c.dispatchReady(c.raft.Ready())
		} else if !c.startWrite() {
			return
		}
	}
}

func (c *Core) dispatchReady(ready raft.Ready) {
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			c.queueWrite(message)
		case raftpb.MsgStorageApply:
			c.queueApply(message)
		case raftpb.MsgSnap:
			c.applier.snapshotRecipients = append(c.applier.snapshotRecipients, message.GetTo())
		case raftpb.MsgVote:
			// Otherwise a replica could win a term, crash, and win the same term again.
			c.writer.next.responses = append(c.writer.next.responses, message)
		default:
			c.sendRaftMessage(message)
		}
	}
}

// deliverResponses delivers the messages that waited for a write or an apply.
func (c *Core) deliverResponses(responses []*raftpb.Message) {
	// One write covers many appends, and their last acknowledgement implies the others.
	var held *raftpb.Message
	for _, response := range responses {
		if response.GetTo() == c.id {
			c.stepRaft(response)
			continue
		}
		if held != nil && !isSupersededAcknowledgement(held, response) {
			c.sendRaftMessage(held)
		}
		held = response
	}
	if held != nil {
		c.sendRaftMessage(held)
	}
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	if isLocalHeartbeatResponse(message) {
		return
	}
	isAppend := message.GetType() == raftpb.MsgApp
	if isAppend && c.isRedundantAppend(message) {
		return
	}
	if isAppend && sumEntryBytes(message.Entries) > maxProbeBytes && c.getProgress(message.GetTo()).State == tracker.StateProbe {
		message.Entries = nil
	}
	stream := ControlStream
	if isAppend || message.GetType() == raftpb.MsgAppResp {
		stream = EntryStream
		c.pacing.hasAcknowledged = c.pacing.hasAcknowledged || !isAppend
	}
	c.sendToMember(message.GetTo(), stream, c.encodeRaftMessage(message))
}

// getProgress returns the leader's view of a member's log.
func (c *Core) getProgress(memberID uint64) (result tracker.Progress) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == memberID {
			result = progress
		}
	})
	return result
}

// raftLogger adapts slog to Raft, whose informational messages are debugging detail here.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) writeLine(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                   {}
func (l raftLogger) Debugf(string, ...any)          {}
func (l raftLogger) Info(values ...any)             { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(f string, values ...any)  { l.writeLine(slog.LevelDebug, f, values...) }
func (l raftLogger) Warning(values ...any)          { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Warningf(f string, v ...any)    { l.writeLine(slog.LevelWarn, f, v...) }
func (l raftLogger) Error(values ...any)            { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(f string, values ...any) { l.writeLine(slog.LevelError, f, values...) }
func (l raftLogger) Fatal(values ...any)            { l.Panic(values...) }
func (l raftLogger) Fatalf(f string, values ...any) { l.Panicf(f, values...) }
func (l raftLogger) Panic(values ...any)            { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(f string, values ...any) { panic(fmt.Sprintf(f, values...)) }
