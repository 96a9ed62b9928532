package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// acceptedSequences records which batches of one incarnation the leader has accepted in its term.
// Sequences below floor count as accepted.
type acceptedSequences struct {
	floor   uint64
	highest uint64
	sorted  []uint64
}

// addSequence records sequence and reports whether it was new.
func (a *acceptedSequences) addSequence(sequence, floor uint64) bool {
	a.floor = max(a.floor, floor)
	start, _ := slices.BinarySearch(a.sorted, a.floor)
	a.sorted = a.sorted[start:]
	index, isFound := slices.BinarySearch(a.sorted, sequence)
	if isFound || sequence < a.floor {
		return false
	}
	a.sorted, a.highest = slices.Insert(a.sorted, index, sequence), max(a.highest, sequence)
	return true
}

// inboxState is the leader's side of forwarding. It lasts for one term.
type inboxState struct {
	// accepted is keyed by incarnation.
	accepted map[uint64]*acceptedSequences
	// entries hold the accepted batches that are not in the log yet.
	entries []*raftpb.Entry
	// held are the accepted bulk batches that are still on their way to a voter.
	held []heldBatch
}

// mayAcceptBatches is false for a sender that needs a snapshot, since it could not learn the results. It repeats
// its batches later.
func (c *Core) mayAcceptBatches(sender *peerState) bool {
	return sender.ping.LastIndex >= c.log.archive.baseIndex
}

func (c *Core) acceptForward(incarnation uint64, forward *wire.Forward, isBulk bool) {
	inbox := &c.inbox
	if !c.isLeader() || forward.Term != c.term {
		return
	}
	if inbox.accepted == nil {
		inbox.accepted = map[uint64]*acceptedSequences{}
	}
	if inbox.accepted[incarnation] == nil {
		inbox.accepted[incarnation] = &acceptedSequences{}
	}
	if !inbox.accepted[incarnation].addSequence(forward.Sequence, forward.LowestPendingSequence) {
		return
	}
	if isBulk {
		c.distributeBatch(wire.BatchID{Incarnation: incarnation, Sequence: forward.Sequence}, forward.Payload)
	} else {
		inbox.addBatch(forward.Payload)
	}
}

func (inbox *inboxState) addBatch(payload []byte) {
	if count := len(inbox.entries); count > 0 && len(inbox.entries[count-1].Data)+len(payload) <= maxBatchBytes {
		inbox.entries[count-1].Data = append(inbox.entries[count-1].Data, payload...)
	} else {
		inbox.entries = append(inbox.entries, &raftpb.Entry{Data: slices.Clip(payload)})
	}
}

func (c *Core) getLastAcceptedBatch(incarnation uint64) *wire.BatchHeader {
	header := &wire.BatchHeader{Incarnation: incarnation}
	if accepted := c.inbox.accepted[incarnation]; accepted != nil {
		header.Sequence = accepted.highest
	}
	return header
}

// appendInbox appends the accepted batches to the log. They wait during a leadership transfer, and
// until a pending recovery is completed.
func (c *Core) appendInbox() {
	if len(c.inbox.entries) > 0 && !isRecoveryPending(c.table) &&
		c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.id), Entries: c.inbox.entries}) == nil {
		c.inbox.entries = nil
	}
}
