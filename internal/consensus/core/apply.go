package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

// applyTask is the merged content of consecutive Raft apply messages.
type applyTask struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

type applierState struct {
	next    applyTask
	running *applyTask
	// startedAt is when running began.
	startedAt time.Duration
	// snapshotRecipients are the members for which a snapshot must be opened.
	snapshotRecipients []uint64
	// acceptedSnapshot is set from when Raft accepts a snapshot until it is installed.
	acceptedSnapshot *wire.LogBase
	// isStateLost is true from Recovered.IsStateLost until a snapshot is installed.
	isStateLost bool
}

func (c *Core) queueApply(message *raftpb.Message) {
	task := &c.applier.next
	task.entries = append(task.entries, message.Entries...)
	task.responses = append(task.responses, message.Responses...)
}

func (c *Core) startApply() {
	applier, task := &c.applier, c.applier.next
	if applier.running != nil {
		return
	}
	output := ApplyTask{Entries: task.entries}
	if !c.isLeader() {
		applier.snapshotRecipients = nil
	} else if len(applier.snapshotRecipients) > 0 && !applier.isStateLost {
		output.SnapshotRecipient, applier.snapshotRecipients = applier.snapshotRecipients[0], applier.snapshotRecipients[1:]
	}
	if len(task.entries) > 0 || output.SnapshotRecipient != 0 {
		applier.running, applier.next, applier.startedAt = &task, applyTask{}, c.now
		c.output.Apply = &output
	}
}

// FinishApply reports that Output.Apply is done. batches lists the entries' batches in log order.
func (c *Core) FinishApply(batches []AppliedBatch) {
	task := c.applier.running
	c.applier.running = nil
	if c.haltReason != nil || len(task.entries) == 0 {
		return
	}
	for _, batch := range batches {
		c.pacing.commandCount += len(batch.Results)
		c.finishBatch(batch)
	}
	previousTerm := c.log.applied.term
	c.log.applied = getEntryID(task.entries[len(task.entries)-1])
	if c.log.applied.term > previousTerm {
		c.reviveBatches()
	}
	c.finishBarriers()
	for _, entry := range task.entries {
		if entry.GetType() == raftpb.EntryConfChange {
			c.applyTableEntry(entry)
		}
	}
	c.deliverResponses(task.responses)
}

// StartSnapshot returns the message that precedes the snapshot that the last ApplyTask opened for
// recipientID. If it returns true, the caller streams the snapshot and calls FinishSnapshot.
func (c *Core) StartSnapshot(recipientID uint64) (Message, bool) {
	recipient := c.getPeerByID(recipientID)
	base, err := proto.Marshal(c.log.describeBase(c.log.applied.index))
	if c.haltReason != nil || !c.isLeader() || recipient == nil || err != nil {
		c.FinishSnapshot(recipientID, false)
		return Message{}, false
	}
	snapshot := buildSnapshot(c.log.applied, c.table)
	snapshot.Data = base
	message := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(c.id), To: &recipientID, Term: new(c.term), Snapshot: snapshot}
	envelope := &wire.Envelope{Body: &wire.Envelope_Raft{Raft: message}, LastAcceptedBatch: c.getLastAcceptedBatch(recipient.incarnation)}
	announcement, isAddressed := c.buildMessage(recipientID, EntryStream, envelope)
	if !isAddressed {
		c.FinishSnapshot(recipientID, false)
	}
	return announcement, isAddressed
}

// FinishSnapshot reports whether the recipient received the whole snapshot.
func (c *Core) FinishSnapshot(recipientID uint64, isDelivered bool) {
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(recipientID, status)
}

// CheckSnapshot reports whether the snapshot that envelope announces is worth staging.
func (c *Core) CheckSnapshot(senderName string, envelope *wire.Envelope) bool {
	message := envelope.GetRaft()
	return c.admitEnvelope(senderName, envelope) != nil &&
		message.GetType() == raftpb.MsgSnap && message.GetTo() == c.id && message.GetTerm() >= c.term &&
		c.applier.acceptedSnapshot == nil
}

// ReceiveSnapshot processes a snapshot that is completely staged. If it returns true, a later
// Output.Write installs the snapshot. Otherwise the caller discards it.
func (c *Core) ReceiveSnapshot(senderName string, envelope *wire.Envelope) bool {
	if !c.CheckSnapshot(senderName, envelope) {
		return false
	}
	base := &wire.LogBase{}
	if err := proto.Unmarshal(envelope.GetRaft().GetSnapshot().GetData(), base); err != nil || base.Table == nil {
		return false
	}
	c.receiveRaftMessage(c.getPeer(senderName).memberID, envelope.GetRaft())
	ready := c.raft.Ready()
	isAccepted := !raft.IsEmptySnap(ready.Snapshot)
	if isAccepted {
		c.applier.acceptedSnapshot = base
		c.abandonBatches(base.Term, envelope.LastAcceptedBatch)
	}
	c.dispatchReady(ready)
	return isAccepted
}

func (c *Core) finishSnapshotInstall(base *wire.LogBase) {
	c.applier.acceptedSnapshot, c.applier.isStateLost = nil, false
	if err := c.log.resetToBase(base); err != nil {
		c.Halt(fmt.Errorf("install the snapshot at index %d: %w", base.Index, err))
		return
	}
	c.logger.Info("installed a snapshot", "index", base.Index)
	c.table = base.Table
	c.restartBarriers()
	c.learnTable(base.Table)
}
