package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// barrierWaiter is one call of ReadBarrier.
type barrierWaiter struct {
	callback Callback
	// round is the first round that starts after the call. Any round from it on can answer the call.
	round uint64
	// index is the index to apply before the reply, once a round has answered.
	index uint64
}

// barrierState batches barriers into rounds. Rounds overlap, so that no barrier waits for the round
// trip of an earlier one.
type barrierState struct {
	// unanswered is sorted by round.
	unanswered []barrierWaiter
	answered   []barrierWaiter
	lastRound  uint64
	needsRound bool
	resendAt   time.Duration
}

// ReadBarrier calls callback once this replica has applied every entry that any replica has applied
// by now, or with ErrNoQuorum.
func (c *Core) ReadBarrier(callback Callback) {
	if !c.mayWaitForQuorum() {
		c.sendReply(callback, 0, c.getRefusal())
		return
	}
	c.barrier.unanswered = append(c.barrier.unanswered, barrierWaiter{callback: callback, round: c.barrier.lastRound + 1})
	c.barrier.needsRound = true
}

func (c *Core) startBarrierRound() {
	barrier := &c.barrier
	if !barrier.needsRound || len(barrier.unanswered) == 0 || c.leaderID == 0 || c.isNewLeader() {
		return
	}
	barrier.lastRound++
	barrier.needsRound, barrier.resendAt = false, c.now+resendDelay
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.incarnation), barrier.lastRound))
}

// resendBarrierRound replaces a round whose messages were lost.
func (c *Core) resendBarrierRound() {
	if c.now >= c.barrier.resendAt {
		c.barrier.needsRound = true
	}
}

func (c *Core) receiveReadState(state raft.ReadState) {
	if len(state.RequestCtx) == 16 && binary.BigEndian.Uint64(state.RequestCtx) == c.incarnation {
		c.answerBarriers(binary.BigEndian.Uint64(state.RequestCtx[8:]), state.Index)
	}
}

// answerBarriers gives index to the barriers that were called before round started.
func (c *Core) answerBarriers(round, index uint64) {
	barrier := &c.barrier
	for len(barrier.unanswered) > 0 && barrier.unanswered[0].round <= round {
		waiter := barrier.unanswered[0]
		waiter.index = index
		barrier.unanswered, barrier.answered = barrier.unanswered[1:], append(barrier.answered, waiter)
	}
	c.finishBarriers()
}

func (c *Core) finishBarriers() {
	c.barrier.answered = slices.DeleteFunc(c.barrier.answered, func(waiter barrierWaiter) bool {
		if waiter.index > c.log.applied.index {
			return false
		}
		c.sendReply(waiter.callback, 0, nil)
		return true
	})
}

func (c *Core) failBarriers() {
	for _, waiter := range slices.Concat(c.barrier.answered, c.barrier.unanswered) {
		c.sendReply(waiter.callback, 0, c.getRefusal())
	}
	c.barrier.answered, c.barrier.unanswered = nil, nil
}

// isNewLeader reports whether this replica leads but has applied no entry of its term. Raft lets a
// sole voter answer a read index request in that state, with a commit index that may be too low.
func (c *Core) isNewLeader() bool { return c.isLeader() && c.log.applied.term != c.term }
