package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// A forwarded batch is sent again after resendDelay, plus the time that it takes at
	// slowLinkBytesPerSecond. Only a broken connection loses one.
	resendDelay            = 500 * time.Millisecond
	slowLinkBytesPerSecond = 1 << 20
	// commandOverheadBytes bounds the encoding of a command apart from its data.
	commandOverheadBytes = 8
)

// pendingBatch is a batch of this replica whose outcome is not known yet.
type pendingBatch struct {
	batch *wire.Batch
	// callbacks has one element per command. It is nil once the batch is finished.
	callbacks []Callback
	byteCount int
	// term is the only term in which the batch may be in a log, or 0 if it is certainly in none that
	// can commit it.
	term     uint64
	resendAt time.Duration
}

type proposerState struct {
	// batches is sorted by sequence. Its first element is not finished.
	batches []*pendingBatch
	// open is the last batch while it takes more commands.
	open             *pendingBatch
	lastSequence     uint64
	hasUnsentBatches bool
}

// Propose replicates command. callback receives its result after the local apply, or ErrNoQuorum or
// ErrOutcomeUnknown.
func (c *Core) Propose(command []byte, callback Callback) {
	if !c.mayWaitForQuorum() {
		c.sendReply(callback, 0, c.getRefusal())
		return
	}
	proposer, byteCount := &c.proposer, len(command)+commandOverheadBytes
	if proposer.open == nil || proposer.open.byteCount+byteCount > maxBatchBytes {
		proposer.lastSequence++
		proposer.open = &pendingBatch{batch: &wire.Batch{Incarnation: c.incarnation, Sequence: proposer.lastSequence}}
		proposer.batches = append(proposer.batches, proposer.open)
	}
	open := proposer.open
	open.batch.Commands = append(open.batch.Commands, command)
	open.callbacks = append(open.callbacks, callback)
	open.byteCount += byteCount
}

// sendProposals addresses the unsent batches to the current term.
func (c *Core) sendProposals() {
	proposer := &c.proposer
	if c.leaderID == 0 || !c.hasQuorum() {
		proposer.hasUnsentBatches = true
		return
	}
	// New batches form a suffix, so the list is scanned only if an older batch may be unsent.
	start := len(proposer.batches)
	for start > 0 && (proposer.hasUnsentBatches || proposer.batches[start-1].term == 0) {
		start--
	}
	for _, pending := range proposer.batches[start:] {
		if pending.term == 0 && pending.callbacks != nil {
			pending.term = c.term
			c.forwardBatch(pending)
		}
	}
	proposer.open, proposer.hasUnsentBatches = nil, false
}

func (c *Core) resendProposals() {
	for _, pending := range c.proposer.batches {
		if c.leaderID != 0 && pending.term == c.term && pending.callbacks != nil && c.now >= pending.resendAt {
			c.forwardBatch(pending)
		}
	}
}

func (c *Core) forwardBatch(pending *pendingBatch) {
	pending.resendAt = c.now + resendDelay + time.Duration(pending.byteCount)*time.Second/slowLinkBytesPerSecond
	forward := &wire.Forward{Term: pending.term, Batch: pending.batch, LowestPendingSequence: c.proposer.batches[0].batch.Sequence}
	if c.isLeader() {
		c.acceptForward(forward)
	} else {
		c.sendToMember(c.leaderID, true, &wire.Envelope{Body: &wire.Envelope_Forward{Forward: forward}})
	}
}

// finishBatch answers the commands of an applied batch, if this replica waits for it.
func (c *Core) finishBatch(applied AppliedBatch) {
	if applied.Incarnation != c.incarnation {
		return
	}
	batches := c.proposer.batches
	index, isFound := slices.BinarySearchFunc(batches, applied.Sequence, func(pending *pendingBatch, sequence uint64) int {
		return cmp.Compare(pending.batch.Sequence, sequence)
	})
	if !isFound {
		return
	}
	for i, callback := range batches[index].callbacks {
		c.sendReply(callback, applied.Results[i], nil)
	}
	batches[index].callbacks = nil
	for len(batches) > 0 && batches[0].callbacks == nil {
		batches[0], batches = nil, batches[1:]
	}
	c.proposer.batches = batches
}

// reviveBatches makes the batches of earlier terms unsent again. Terms never decrease along the log,
// so they can no longer be committed.
func (c *Core) reviveBatches() {
	for _, pending := range c.proposer.batches {
		if pending.term < c.log.applied.term {
			pending.term, c.proposer.hasUnsentBatches = 0, true
		}
	}
}

// abandonBatchesThrough fails the batches that an installed snapshot of term may contain.
func (c *Core) abandonBatchesThrough(term uint64) {
	c.proposer.batches = slices.DeleteFunc(c.proposer.batches, func(pending *pendingBatch) bool {
		if pending.term != 0 && pending.term <= term {
			c.failBatch(pending)
		}
		return pending.callbacks == nil
	})
}

func (c *Core) failProposals() {
	for _, pending := range c.proposer.batches {
		c.failBatch(pending)
	}
	c.proposer.batches, c.proposer.open = nil, nil
}

func (c *Core) failBatch(pending *pendingBatch) {
	err := ErrOutcomeUnknown
	if pending.term == 0 {
		err = c.getRefusal()
	}
	for _, callback := range pending.callbacks {
		c.sendReply(callback, 0, err)
	}
	pending.callbacks = nil
}

// acceptedSequences records which batches of one incarnation the leader has accepted in its term.
// Sequences below floor count as accepted.
type acceptedSequences struct {
	floor  uint64
	sorted []uint64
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
	a.sorted = slices.Insert(a.sorted, index, sequence)
	return true
}

// inboxState is the leader's side of forwarding. It lasts for one term.
type inboxState struct {
	accepted map[uint64]*acceptedSequences
	batches  []*wire.Batch
}

func (c *Core) acceptForward(forward *wire.Forward) {
	if !c.isLeader() || forward.Term != c.term || forward.Batch == nil {
		return
	}
	if c.inbox.accepted == nil {
		c.inbox.accepted = map[uint64]*acceptedSequences{}
	}
	accepted := c.inbox.accepted[forward.Batch.Incarnation]
	if accepted == nil {
		accepted = &acceptedSequences{}
		c.inbox.accepted[forward.Batch.Incarnation] = accepted
	}
	if accepted.addSequence(forward.Batch.Sequence, forward.LowestPendingSequence) {
		c.inbox.batches = append(c.inbox.batches, forward.Batch)
	}
}

// appendInbox appends the accepted batches to the log, in as few entries as their size allows.
func (c *Core) appendInbox() {
	if len(c.inbox.batches) == 0 || c.isTransferringLeadership() {
		return
	}
	var entries []*raftpb.Entry
	for batches := c.inbox.batches; len(batches) > 0; {
		count, byteCount := 1, proto.Size(batches[0])
		for ; count < len(batches); count++ {
			if byteCount += proto.Size(batches[count]); byteCount > maxBatchBytes {
				break
			}
		}
		data, err := proto.Marshal(&wire.EntryPayload{Batches: batches[:count]})
		if err != nil {
			c.Halt(err)
			return
		}
		entries, batches = append(entries, &raftpb.Entry{Data: data}), batches[count:]
	}
	if c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.id), Entries: entries}) == nil {
		c.inbox.batches = nil
	}
}
