package core

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// Entries reach a follower in order, so a large one delays all later ones by its transfer time: 100 ms for 250 KB at
// 20 Mbit/s. A bulk batch therefore crosses each link on BulkStream, before it has an entry. The leader appends it
// once the voters have it in memory, and leaves its bytes out of their appends. A voter that a majority would have
// to wait for too long is bypassed, and gets the bytes in its appends.
//
// Safety does not depend on this file: a voter that lacks an omitted batch ignores the append, whose repetition is complete.

const (
	// bulkStallTimeout without a receipt ends the transfers to a peer. The first one's duration at
	// slowLinkBytesPerSecond is added.
	bulkStallTimeout = 5 * time.Second
	// A voter that lacks a batch maxBulkHold after its transfer began, while a majority has it, gets no transfer for bypassDuration.
	maxBulkHold    = 3 * time.Second
	bypassDuration = 10 * time.Second
	// bulkRetention is how long a delivered batch waits for its entry.
	bulkRetention = time.Minute
	// maxBulkCacheBytes bounds the batches that wait so. A lagging follower gets complete appends, which take none of them.
	maxBulkCacheBytes = 64 << 20
)

// heldBatch is a batch that the leader appends when no transfer of it is left.
type heldBatch struct {
	id      wire.BatchID
	payload []byte
}

// bulkTransfer is a batch that was sent to a peer and has no receipt.
type bulkTransfer struct {
	heldBatch
	sentAt time.Duration
}

// bulkLink is the sending end of the BulkStream to one peer, in one term.
type bulkLink struct {
	transfers []bulkTransfer
	// progressAt is the time of the last receipt of a batch, or of the first transfer after a pause.
	progressAt, probeAt time.Duration
	bypassedUntil       time.Duration
	// delivered has the held batches, without payloads, that the peer has confirmed and no append has named yet.
	delivered bulkCache
}

func (l *bulkLink) findTransfer(id wire.BatchID) int {
	return slices.IndexFunc(l.transfers, func(transfer bulkTransfer) bool { return transfer.id == id })
}

// bulkCache holds batches for up to bulkRetention. The zero value is empty.
type bulkCache map[wire.BatchID]cachedBatch

type cachedBatch struct {
	payload []byte
	addedAt time.Duration
}

func (b *bulkCache) addBatch(id wire.BatchID, payload []byte, now time.Duration) {
	if *b == nil {
		*b = bulkCache{}
	}
	(*b)[id] = cachedBatch{payload: payload, addedAt: now}
}

// removeBatch reports whether b had the batch.
func (b *bulkCache) removeBatch(id wire.BatchID) bool {
	_, isFound := (*b)[id]
	delete(*b, id)
	return isFound
}

func (b *bulkCache) removeExpired(now time.Duration) {
	maps.DeleteFunc(*b, func(_ wire.BatchID, batch cachedBatch) bool { return now-batch.addedAt > bulkRetention })
}

// removeOldest removes a quarter of maxBytes more than it must, so that it seldom sorts.
func (b *bulkCache) removeOldest(maxBytes int) {
	byteCount := 0
	for _, batch := range *b {
		byteCount += len(batch.payload)
	}
	if byteCount <= maxBytes {
		return
	}
	ids := slices.SortedFunc(maps.Keys(*b), func(left, right wire.BatchID) int {
		return cmp.Or(cmp.Compare((*b)[left].addedAt, (*b)[right].addedAt),
			cmp.Compare(left.Incarnation, right.Incarnation), cmp.Compare(left.Sequence, right.Sequence))
	})
	for ; byteCount > maxBytes-maxBytes/4 && len(ids) > 1; ids = ids[1:] {
		byteCount -= len((*b)[ids[0]].payload)
		delete(*b, ids[0])
	}
}

func (c *Core) resetBulkTransfers() {
	c.bulkBatches = nil
	for _, peer := range c.peers {
		peer.bulk = bulkLink{}
	}
}

// forwardBulkBatch starts the transfer of pending to the leader, unless it is running.
func (c *Core) forwardBulkBatch(pending *pendingBatch) {
	id := wire.BatchID{Incarnation: c.incarnation, Sequence: pending.sequence}
	if leader := c.getPeerByID(c.leaderID); leader != nil && leader.bulk.findTransfer(id) < 0 {
		c.startTransfer(leader, heldBatch{id: id, payload: pending.payload})
	}
}

// distributeBatch sends an accepted batch to the voters that follow the log, other than its proposer.
func (c *Core) distributeBatch(id wire.BatchID, payload []byte) {
	batch := heldBatch{id: id, payload: payload}
	for _, memberID := range getVoterIDs(c.table) {
		ping := c.getRecentPing(memberID, recentContactTimeout)
		if ping == nil || ping.LastIndex < c.log.baseIndex || ping.Sender.Incarnation == id.Incarnation {
			continue
		}
		if peer := c.getPeerByID(memberID); c.now >= peer.bulk.bypassedUntil {
			c.startTransfer(peer, batch)
		}
	}
	c.inbox.held = append(c.inbox.held, batch)
	c.releaseBatch(id)
}

func (c *Core) startTransfer(peer *peerState, batch heldBatch) {
	link := &peer.bulk
	if len(link.transfers) == 0 {
		link.progressAt, link.probeAt = c.now, c.now+resendDelay
	}
	link.transfers = append(link.transfers, bulkTransfer{heldBatch: batch, sentAt: c.now})
	c.sendBulkBatch(peer, batch)
}

// sendBulkBatch sends a probe if batch is the zero value.
func (c *Core) sendBulkBatch(peer *peerState, batch heldBatch) {
	message := &wire.BulkBatch{
		Term: c.term, SentAt: int64(c.now),
		Incarnation: batch.id.Incarnation, Sequence: batch.id.Sequence, Payload: batch.payload,
	}
	if len(c.proposer.batches) > 0 {
		message.LowestPendingSequence = c.proposer.batches[0].sequence
	}
	c.sendToMember(peer.memberID, BulkStream, &wire.Envelope{Body: &wire.Envelope_BulkBatch{BulkBatch: message}})
}

func (c *Core) receiveBulkBatch(sender *peerState, batch *wire.BulkBatch) {
	switch {
	case batch.Term != c.term:
		return
	case len(batch.Payload) == 0:
	case c.isLeader():
		if !c.mayAcceptBatches(sender) {
			return
		}
		c.acceptForward(sender.incarnation, &wire.Forward{
			Term: batch.Term, Sequence: batch.Sequence, Payload: batch.Payload,
			LowestPendingSequence: batch.LowestPendingSequence,
		}, true)
	case batch.Incarnation == sender.incarnation && sender.memberID != c.leaderID:
		// The sender may take this replica for the leader, and a receipt would tell it that its batch is accepted.
		return
	default:
		c.bulkBatches.addBatch(wire.BatchID{Incarnation: batch.Incarnation, Sequence: batch.Sequence}, batch.Payload, c.now)
	}
	receipt := &wire.BulkReceipt{
		Term: batch.Term, SentAt: batch.SentAt, Incarnation: batch.Incarnation, Sequence: batch.Sequence,
	}
	c.sendToMember(sender.memberID, ControlStream, &wire.Envelope{Body: &wire.Envelope_BulkReceipt{BulkReceipt: receipt}})
}

func (c *Core) receiveBulkReceipt(sender *peerState, receipt *wire.BulkReceipt) {
	if receipt.Term != c.term {
		return
	}
	link, id := &sender.bulk, wire.BatchID{Incarnation: receipt.Incarnation, Sequence: receipt.Sequence}
	if index := link.findTransfer(id); index >= 0 {
		link.transfers, link.progressAt = slices.Delete(link.transfers, index, index+1), c.now
		if c.isLeader() {
			link.delivered.addBatch(id, nil, c.now)
			c.releaseBatch(id)
		} else if index, isFound := c.findBatch(id.Sequence); isFound && id.Incarnation == c.incarnation {
			c.proposer.batches[index].resendAt = math.MaxInt64
		}
	}
	// The stream keeps its order, so an earlier transfer without a receipt was lost. A timeout instead would
	// repeat the transfers that only wait for a slow link.
	for index := range link.transfers {
		if transfer := &link.transfers[index]; transfer.sentAt < time.Duration(receipt.SentAt) {
			transfer.sentAt = c.now
			c.sendBulkBatch(sender, transfer.heldBatch)
		}
	}
}

// releaseBatch moves a held batch to the inbox's entries, if no transfer of it is left.
func (c *Core) releaseBatch(id wire.BatchID) {
	inbox := &c.inbox
	isWaiting := func(peer *peerState) bool { return peer.bulk.findTransfer(id) >= 0 }
	index := slices.IndexFunc(inbox.held, func(batch heldBatch) bool { return batch.id == id })
	if index >= 0 && !slices.ContainsFunc(c.peers, isWaiting) {
		inbox.addBatch(inbox.held[index].payload)
		inbox.held = slices.Delete(inbox.held, index, index+1)
	}
}

// isOnMajority reports whether this leader, the proposer and the voters that have confirmed a held batch are a majority.
func (c *Core) isOnMajority(id wire.BatchID) bool {
	voterIDs, holderCount := getVoterIDs(c.table), 1
	for _, memberID := range voterIDs {
		if peer := c.getPeerByID(memberID); c.isReachable(peer, recentContactTimeout) {
			if _, isDelivered := peer.bulk.delivered[id]; isDelivered || peer.incarnation == id.Incarnation {
				holderCount++
			}
		}
	}
	return holderCount >= getMajority(len(voterIDs))
}

func (c *Core) runBulkTimers() {
	c.bulkBatches.removeExpired(c.now)
	c.bulkBatches.removeOldest(maxBulkCacheBytes)
	for _, peer := range c.peers {
		link := &peer.bulk
		link.delivered.removeExpired(c.now)
		if len(link.transfers) == 0 {
			continue
		}
		timeout := bulkStallTimeout + getSlowTransferTime(len(link.transfers[0].payload))
		switch {
		case c.isLeader() && !c.isReachable(peer, recentContactTimeout):
			link.transfers = nil
		case c.isLeader() && c.now-link.transfers[0].sentAt > maxBulkHold && c.isOnMajority(link.transfers[0].id):
			c.logger.Warn("a voter's link is too slow for the bulk commands; not waiting for it", "peer", peer.name)
			link.transfers, link.bypassedUntil = nil, c.now+bypassDuration
		case c.now-link.progressAt > timeout:
			c.logger.Warn("a peer has confirmed no bulk command within the timeout", "peer", peer.name, "timeout", timeout)
			link.transfers = nil
		case c.now >= link.probeAt:
			link.probeAt = c.now + resendDelay
			c.sendBulkBatch(peer, heldBatch{})
		}
	}
	// Transfers also end when their peer restarts or is removed. They finish in order, so the first batch decides.
	for heldCount := 0; heldCount != len(c.inbox.held) && len(c.inbox.held) > 0; {
		heldCount = len(c.inbox.held)
		c.releaseBatch(c.inbox.held[0].id)
	}
}

func getSlowTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / slowLinkBytesPerSecond
}
