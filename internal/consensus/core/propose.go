package core

import (
	"slices"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// A forwarded batch is sent again after resendDelay, plus the time that it takes at
	// slowLinkBytesPerSecond. Only a broken connection loses one.
	resendDelay            = 500 * time.Millisecond
	slowLinkBytesPerSecond = 1 << 20
)

// pendingBatch is a batch of this replica whose outcome is not known yet.
type pendingBatch struct {
	sequence uint64
	// payload is an encoded wire.EntryPayload. It is nil until the batch is sealed, and then immutable.
	payload []byte
	// callbacks has one element per command. It is nil once the batch is finished.
	callbacks []Callback
	// term is the only term in which the batch may be in a log, or 0 if it is certainly in none that
	// can commit it.
	term     uint64
	resendAt time.Duration
	isBulk   bool
}

type proposerState struct {
	// batches is sorted by sequence. Its first element is not finished.
	batches []*pendingBatch
	// open is the last batch while it takes more commands.
	open *pendingBatch
	// openCommands are the commands of open, and openBytes their size. They are copied once, by sealBatch.
	openCommands     []wire.Command
	openBytes        int
	lastSequence     uint64
	hasUnsentBatches bool
}

// Propose replicates command, and takes ownership of it. callback receives its result after the local
// apply, or ErrNoQuorum or ErrOutcomeUnknown.
func (c *Core) Propose(command wire.Command, callback Callback) {
	proposer := &c.proposer
	if proposer.open != nil && proposer.openBytes+len(command) > maxBatchBytes {
		c.sealBatch()
	}
	if !c.mayWaitForQuorum() {
		c.sendReply(callback, 0, c.getRefusal())
		return
	}
	if proposer.open == nil {
		proposer.lastSequence++
		proposer.open = &pendingBatch{sequence: proposer.lastSequence}
		proposer.batches = append(proposer.batches, proposer.open)
	}
	proposer.open.callbacks = append(proposer.open.callbacks, callback)
	proposer.openCommands, proposer.openBytes = append(proposer.openCommands, command), proposer.openBytes+len(command)
}

func (p *proposerState) clearOpenBatch() {
	clear(p.openCommands)
	p.open, p.openCommands, p.openBytes = nil, p.openCommands[:0], 0
}

// ProposeBulk is Propose for a command whose bytes must not delay other commands on a slow link. It takes one more
// round trip.
func (c *Core) ProposeBulk(command wire.Command, callback Callback) {
	proposer := &c.proposer
	if proposer.open != nil {
		c.sealBatch()
	}
	c.Propose(command, callback)
	if proposer.open != nil {
		proposer.open.isBulk, proposer.hasUnsentBatches = true, true
		c.sealBatch()
	}
}

// sealBatch closes the open batch.
func (c *Core) sealBatch() {
	open := c.proposer.open
	commands := wire.JoinCommands(c.proposer.openCommands, c.proposer.openBytes)
	c.proposer.clearOpenBatch()
	header := &wire.BatchHeader{Incarnation: c.incarnation, Sequence: open.sequence, CommandCount: uint32(len(open.callbacks))}
	var err error
	if open.payload, err = wire.AppendBatchHeader(commands, header); err != nil {
		c.Halt(err)
	}
}

// sendProposals addresses the unsent batches to the current term.
func (c *Core) sendProposals() {
	proposer := &c.proposer
	if c.leaderID == 0 || !c.hasQuorum() {
		proposer.hasUnsentBatches = true
		return
	}
	if proposer.open != nil {
		c.sealBatch()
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
	proposer.hasUnsentBatches = false
}

func (c *Core) resendProposals() {
	for _, pending := range c.proposer.batches {
		if c.leaderID != 0 && pending.term == c.term && pending.callbacks != nil && c.now >= pending.resendAt {
			c.forwardBatch(pending)
		}
	}
}

func (c *Core) forwardBatch(pending *pendingBatch) {
	pending.resendAt = c.now + resendDelay + getSlowTransferTime(len(pending.payload))
	forward := &wire.Forward{Term: pending.term, Sequence: pending.sequence, Payload: pending.payload, LowestPendingSequence: c.proposer.batches[0].sequence}
	switch {
	case c.isLeader():
		c.acceptForward(c.incarnation, forward, pending.isBulk)
	case pending.isBulk:
		c.forwardBulkBatch(pending)
	default:
		c.sendToMember(c.leaderID, EntryStream, &wire.Envelope{Body: &wire.Envelope_Forward{Forward: forward}})
	}
}

// finishBatch answers the commands of an applied batch, if this replica waits for it.
func (c *Core) finishBatch(applied AppliedBatch) {
	if applied.Incarnation != c.incarnation {
		return
	}
	batches := c.proposer.batches
	index, isFound := c.findBatch(applied.Sequence)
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

// abandonBatches fails the batches that an accepted snapshot may contain, since it holds no results.
// snapshotTerm is the term of its last entry, and lastAccepted comes from the current leader.
func (c *Core) abandonBatches(snapshotTerm uint64, lastAccepted *wire.BatchHeader) {
	c.proposer.batches = slices.DeleteFunc(c.proposer.batches, func(pending *pendingBatch) bool {
		isAfterSnapshot := pending.term == c.term && lastAccepted.GetIncarnation() == c.incarnation && pending.sequence > lastAccepted.Sequence
		if pending.term != 0 && pending.term <= snapshotTerm && !isAfterSnapshot {
			c.failBatch(pending)
		}
		return pending.callbacks == nil
	})
}

func (c *Core) failProposals() {
	for _, pending := range c.proposer.batches {
		c.failBatch(pending)
	}
	c.proposer.batches = nil
	c.proposer.clearOpenBatch()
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
