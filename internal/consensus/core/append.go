package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// Nearly all peer traffic is appends within the leader's term and their acknowledgements. This file encodes
// those two without what the recipient knows already.

// maxPiggybackBytes limits an append that carries the durable index, which a larger one would delay.
const maxPiggybackBytes = 64 << 10

// encodeRaftMessage returns the shortest envelope for message.
func (c *Core) encodeRaftMessage(message *raftpb.Message) *wire.Envelope {
	switch {
	case isPlainAcknowledgement(message):
		acknowledgement := &wire.DurableIndex{Term: message.GetTerm(), Index: message.GetIndex()}
		return &wire.Envelope{Body: &wire.Envelope_Acknowledgement{Acknowledgement: acknowledgement}}
	case isPlainAppend(message):
		if peer := c.getPeerByID(message.GetTo()); peer != nil {
			return &wire.Envelope{Body: &wire.Envelope_Append{Append: c.encodeAppend(peer, message)}}
		}
	}
	return &wire.Envelope{Body: &wire.Envelope_Raft{Raft: message}}
}

func isPlainAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// isPlainAppend reports whether message has only commands and follows an entry of its own term.
func isPlainAppend(message *raftpb.Message) bool {
	isSpecial := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
	return message.GetType() == raftpb.MsgApp && message.GetLogTerm() == message.GetTerm() &&
		!slices.ContainsFunc(message.Entries, isSpecial)
}

// isSupersededAcknowledgement reports whether later, which follows message, says all that message does.
func isSupersededAcknowledgement(message, later *raftpb.Message) bool {
	return isPlainAcknowledgement(message) && isPlainAcknowledgement(later) && message.GetTo() == later.GetTo() &&
		message.GetTerm() == later.GetTerm() && message.GetIndex() <= later.GetIndex()
}

func (c *Core) encodeAppend(peer *peerState, message *raftpb.Message) *wire.Append {
	encoded := &wire.Append{
		Term:          message.GetTerm(),
		PreviousIndex: message.GetIndex(),
		CommitOffset:  int64(message.GetCommit() - message.GetIndex()),
		Entries:       make([]*wire.AppendedEntry, len(message.Entries)),
	}
	// A message can leave Raft after its term has ended, and then the leader's state is no longer its own.
	isCurrent := c.isLeader() && message.GetTerm() == c.term
	byteCount := 0
	for i, entry := range message.Entries {
		// A peer that has dropped an omitted batch cannot decode the entry, so a repetition is complete.
		if isCurrent && entry.GetIndex() > max(peer.sentIndex, message.GetCommit()) {
			peer.sentIndex = entry.GetIndex()
			encoded.Entries[i] = wire.OmitBatches(entry.Data, peer.incarnation, peer.bulk.delivered.removeBatch)
		} else {
			encoded.Entries[i] = &wire.AppendedEntry{Data: entry.Data}
		}
		byteCount += len(encoded.Entries[i].Data)
	}
	if isCurrent && c.needsDurableIndex(peer) && byteCount <= maxPiggybackBytes {
		peer.announcedIndex = c.leaderDurableIndex
		encoded.DurableOffset = new(int64(c.leaderDurableIndex - message.GetIndex()))
	}
	return encoded
}

func (c *Core) receiveAppend(senderID uint64, encoded *wire.Append) {
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &senderID, To: &c.id, Term: &encoded.Term, LogTerm: &encoded.Term,
		Index: &encoded.PreviousIndex, Commit: new(encoded.PreviousIndex + uint64(encoded.CommitOffset)),
		Entries: make([]*raftpb.Entry, len(encoded.Entries)),
	}
	for i, entry := range encoded.Entries {
		data, isComplete := wire.RestoreBatches(entry, c.incarnation, c.takeOmittedBatch)
		if !isComplete {
			// The leader finds the gap at its next append or heartbeat.
			return
		}
		index := encoded.PreviousIndex + 1 + uint64(i)
		message.Entries[i] = &raftpb.Entry{Term: &encoded.Term, Index: &index, Data: data}
	}
	c.receiveRaftMessage(senderID, message)
	if encoded.DurableOffset != nil {
		c.receiveDurableIndex(senderID, encoded.Term, encoded.PreviousIndex+uint64(*encoded.DurableOffset))
	}
}

func (c *Core) receiveAcknowledgement(senderID uint64, acknowledgement *wire.DurableIndex) {
	c.receiveRaftMessage(senderID, &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: &senderID, To: &c.id,
		Term: &acknowledgement.Term, Index: &acknowledgement.Index,
	})
}

// findBatch returns the index in proposerState.batches of the batch that has sequence.
func (c *Core) findBatch(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.proposer.batches, sequence, func(pending *pendingBatch, sequence uint64) int {
		return cmp.Compare(pending.sequence, sequence)
	})
}

// takeOmittedBatch returns the payload of a sealed batch of this process or of a bulk batch, or nil if it was dropped.
func (c *Core) takeOmittedBatch(id wire.BatchID) []byte {
	if id.Incarnation != c.incarnation {
		payload := c.bulkBatches[id].payload
		c.bulkBatches.removeBatch(id)
		return payload
	}
	if index, isFound := c.findBatch(id.Sequence); isFound && c.proposer.batches[index] != c.proposer.open {
		return c.proposer.batches[index].payload
	}
	return nil
}
