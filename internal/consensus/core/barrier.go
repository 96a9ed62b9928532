package core

import (
	"slices"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// barrierWaiter is one call of ReadBarrier.
type barrierWaiter struct {
	callback Callback
	// round is the first round that starts after the call. Any round from it on can answer the call.
	round uint64
	// readIndex is the index to apply before the reply.
	readIndex uint64
}

// barrierState batches barriers into rounds. Rounds overlap, so that no barrier waits for the round
// trip of an earlier one.
//
// A round needs two facts, both established after the call: the leader's read index, and that a
// majority of the voters has seen no later term. The caller collects them itself and in parallel.
// With three voters, a follower and the leader are that majority, so a round takes one round trip.
type barrierState struct {
	// waiters is sorted by round. The first indexedCount have their read index.
	waiters      []barrierWaiter
	indexedCount int
	// confirmedRounds holds, by member id, the last round in which a voter had seen no later term.
	confirmedRounds map[uint64]uint64
	// majorityRound is the last round that a majority has confirmed.
	majorityRound uint64
	lastRound     uint64
	needsRound    bool
	resendAt      time.Duration
}

// restartBarriers discards what rounds have established, because the leader or the voters changed.
func (c *Core) restartBarriers() {
	c.barrier = barrierState{waiters: c.barrier.waiters, lastRound: c.barrier.lastRound, needsRound: true}
}

// ReadBarrier calls callback once this replica has applied every entry that any replica has applied
// by now, or with ErrNoQuorum.
func (c *Core) ReadBarrier(callback Callback) {
	if !c.mayWaitForQuorum() {
		c.sendReply(callback, 0, c.getRefusal())
		return
	}
	c.barrier.waiters = append(c.barrier.waiters, barrierWaiter{callback: callback, round: c.barrier.lastRound + 1})
	c.barrier.needsRound = true
}

func (c *Core) needsBarrierRound() bool {
	return c.barrier.needsRound && len(c.barrier.waiters) > 0 && c.leaderID != 0 && !c.isJoining()
}

func (c *Core) startBarrierRound() {
	if !c.needsBarrierRound() {
		return
	}
	barrier := &c.barrier
	barrier.lastRound++
	barrier.needsRound, barrier.resendAt = false, c.now+resendDelay
	request := &wire.BarrierRequest{Round: barrier.lastRound}
	voterIDs := getVoterIDs(c.table)
	isLeaderEnough := !c.isLeader() && getMajority(len(voterIDs)) == 2 && slices.Contains(voterIDs, c.id)
	for _, memberID := range voterIDs {
		if memberID == c.id {
			c.receiveBarrierReply(c.id, c.buildBarrierReply(request.Round))
		} else if memberID == c.leaderID || !isLeaderEnough {
			c.sendToMember(memberID, EntryStream, &wire.Envelope{Body: &wire.Envelope_BarrierRequest{BarrierRequest: request}})
		}
	}
}

// resendBarrierRound replaces a round whose messages were lost.
func (c *Core) resendBarrierRound() {
	if c.now >= c.barrier.resendAt {
		c.barrier.needsRound = true
	}
}

func needsBarrierReply(peer *peerState) bool { return peer.requestedRound != 0 }

// sendBarrierReplies answers each peer's latest round, which answers its earlier ones too.
func (c *Core) sendBarrierReplies() {
	for _, peer := range c.peers {
		if needsBarrierReply(peer) {
			reply := &wire.Envelope_BarrierReply{BarrierReply: c.buildBarrierReply(peer.requestedRound)}
			c.sendToMember(peer.memberID, EntryStream, &wire.Envelope{Body: reply})
			peer.requestedRound = 0
		}
	}
}

func (c *Core) buildBarrierReply(round uint64) *wire.BarrierReply {
	reply := &wire.BarrierReply{Round: round, Term: c.term}
	if c.isLeader() {
		reply.ReadIndex, reply.TableIndex = c.getReadIndex(), c.table.Index
	}
	return reply
}

// getReadIndex bounds what any replica has applied in the leader's term or an earlier one.
func (c *Core) getReadIndex() uint64 {
	if c.log.applied.term != c.term {
		// A new leader does not know yet how much of its log is committed.
		return c.log.last.index
	}
	// A follower may commit up to the announced index before the leader does.
	return max(c.writer.commit, c.leaderDurableIndex)
}

func (c *Core) receiveBarrierReply(senderID uint64, reply *wire.BarrierReply) {
	barrier := &c.barrier
	if reply.GetTerm() > c.term || c.isJoining() {
		return
	}
	if senderID == c.leaderID && reply.Term == c.term && reply.TableIndex == c.table.Index {
		for ; barrier.indexedCount < len(barrier.waiters) && barrier.waiters[barrier.indexedCount].round <= reply.Round; barrier.indexedCount++ {
			barrier.waiters[barrier.indexedCount].readIndex = reply.ReadIndex
		}
	}
	if barrier.confirmedRounds == nil {
		barrier.confirmedRounds = map[uint64]uint64{}
	}
	barrier.confirmedRounds[senderID] = max(barrier.confirmedRounds[senderID], reply.Round)
	barrier.majorityRound = getMajorityValue(getVoterIDs(c.table), func(memberID uint64) uint64 { return barrier.confirmedRounds[memberID] })
	c.finishBarriers()
}

func (c *Core) finishBarriers() {
	barrier := &c.barrier
	for barrier.indexedCount > 0 && barrier.waiters[0].round <= barrier.majorityRound && barrier.waiters[0].readIndex <= c.log.applied.index {
		c.sendReply(barrier.waiters[0].callback, 0, nil)
		barrier.waiters, barrier.indexedCount = barrier.waiters[1:], barrier.indexedCount-1
	}
}

func (c *Core) failBarriers() {
	for _, waiter := range c.barrier.waiters {
		c.sendReply(waiter.callback, 0, c.getRefusal())
	}
	c.barrier.waiters, c.barrier.indexedCount = nil, 0
}
