package core

import (
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// Leadership moves to a voter whose cost has been lower than the leader's, by
	// minPlacementGain and by a sixth, for placementDelay.
	minPlacementGain = 10 * time.Millisecond
	placementDelay   = 2 * time.Second
	// A replica whose log write takes longer than stalledWriteTimeout, or whose apply backlog is full,
	// avoids leadership for stallPenalty. So does a leader that applies an entry stalledApplyTimeout later
	// than another voter.
	stalledApplyTimeout = 2 * time.Second
	stalledWriteTimeout = time.Second
	stallPenalty        = 10 * time.Second
	// A degraded replica recovers only after degradationDelay without slowness, so its own penalty is short. It then
	// costs more for stallPenalty, but can lead if it alone reaches both ends of a cut link.
	degradationPenalty = 500 * time.Millisecond
	// A leader that has handed over for a stall costs as much as one that lacks a voter, for stallPenalty. That time
	// doubles with each stall up to maxReturnDelay, so that recurring stalls do not move leadership back and forth.
	// It starts anew after maxReturnDelay without a penalty.
	maxReturnDelay = 5 * time.Minute
	// transferRetryDelay follows each attempt, because commands wait while a transfer is in progress.
	transferRetryDelay = 5 * time.Second
)

// placementState decides when the leader hands leadership to another voter.
type placementState struct {
	// isRetiring is true if the replica is about to stop.
	isRetiring bool
	// stalledUntil is the end of the penalty for a stalled write.
	stalledUntil time.Duration
	// returnDelay is the latest delay of this replica's return to leadership, which ends at returnAt.
	returnDelay, returnAt time.Duration
	// pausedUntil is the end of the penalty for a pause of the process.
	pausedUntil    time.Duration
	nextTransferAt time.Duration
	// ledAt is when this replica was last the leader.
	ledAt time.Duration
	// candidateID has been the better leader since candidateSince, when candidateIndex was committed.
	candidateID    uint64
	candidateSince time.Duration
	candidateIndex uint64
}

// getLeaderCost returns the longest round trip to another voter, which is the worst wait for a commit
// if this replica leads, plus a third of the shortest, which is its own wait. Without that, an office far
// from two close ones would be as good a leader as they are. A voter that is not reachable counts as quorumTimeout, so a replica that
// reaches more voters always costs less. The result is 0 if the replica should not lead.
func (c *Core) getLeaderCost() time.Duration {
	if c.placement.isRetiring || c.now < c.placement.stalledUntil || !c.isCaughtUp() || c.quorum.isAvailable && c.lag.isLagging {
		return 0
	}
	worstRoundTrip, bestRoundTrip, penalty := time.Nanosecond, quorumTimeout, time.Duration(0)
	if c.now < max(c.placement.pausedUntil, c.placement.returnAt) && !c.isLeader() {
		// It would be a slow leader, and any time that its clock skipped makes its round trips look short.
		penalty = quorumTimeout
	}
	for _, memberID := range getVoterIDs(c.table) {
		if c.getRecentPing(memberID, quorumTimeout) != nil {
			roundTrip := c.getPeerByID(memberID).roundTrip
			worstRoundTrip, bestRoundTrip = max(worstRoundTrip, roundTrip), min(bestRoundTrip, roundTrip)
		} else if memberID != c.id {
			penalty += quorumTimeout
		}
	}
	return worstRoundTrip + min(bestRoundTrip, worstRoundTrip)/3 + penalty
}

// chooseSuccessor returns the reachable voter with the lowest cost among those that need no snapshot and
// satisfy isEligible, or 0.
func (c *Core) chooseSuccessor(isEligible func(voter *peerState) bool) (successorID uint64, lowestCost time.Duration) {
	for _, memberID := range getVoterIDs(c.table) {
		ping := c.getRecentPing(memberID, recentContactTimeout)
		cost := time.Duration(ping.GetLeaderCost())
		isCheapest := cost > 0 && (successorID == 0 || cost < lowestCost)
		if isCheapest && ping.AppliedIndex >= c.log.baseIndex && isEligible(c.getPeerByID(memberID)) {
			successorID, lowestCost = memberID, cost
		}
	}
	return successorID, lowestCost
}

func isAnyVoter(*peerState) bool { return true }

// isStorageSlow reports whether this replica's log or state machine would delay the cluster under its lead.
func (c *Core) isStorageSlow() bool {
	if c.isApplyBacklogFull() || c.writer.running != nil && c.now-c.writer.running.startedAt > stalledWriteTimeout {
		return true
	}
	// At the leader, leaderContactAt is the start of its term. A new leader gets time to apply its backlog.
	if !c.isLeader() || len(c.lag.samples) == 0 || c.now-c.election.leaderContactAt < stalledApplyTimeout {
		return false
	}
	return c.lag.isLagging || c.now-c.lag.samples[0].learnedAt > stalledApplyTimeout
}

// recordStall starts or extends the penalties of a replica that should not lead for the next penalty.
func (c *Core) recordStall(penalty time.Duration) {
	state := &c.placement
	if c.now > state.returnAt+maxReturnDelay {
		state.returnDelay = 0
	}
	if c.now >= state.stalledUntil && c.isLeader() {
		state.returnDelay = min(max(2*state.returnDelay, stallPenalty), maxReturnDelay)
	}
	state.stalledUntil, state.returnAt = max(state.stalledUntil, c.now+penalty), c.now+max(state.returnDelay, stallPenalty)
}

func (c *Core) placeLeader() {
	state := &c.placement
	if c.isStorageSlow() || c.applier.isStateLost {
		c.recordStall(stallPenalty)
	} else if c.health.degradation.Cause != "" {
		c.recordStall(degradationPenalty)
	}
	if !c.isLeader() {
		state.candidateID = 0
		return
	}
	state.ledAt = c.now
	if state.isRetiring || c.now < state.stalledUntil && c.now >= state.nextTransferAt {
		c.handOverLeadership("this replica stops or has stalled")
		return
	}
	if successorID, _ := c.chooseSuccessor(c.reachesMore); successorID != 0 && c.now >= state.nextTransferAt {
		c.transferLeadership(successorID, "the successor reaches a member that this replica does not")
		return
	}
	ownCost := c.getLeaderCost()
	successorID, cost := c.chooseSuccessor(func(voter *peerState) bool {
		// A voter that reaches more voters is better even if it loses a read replica.
		return time.Duration(voter.ping.LeaderCost)/quorumTimeout < ownCost/quorumTimeout || !c.hasUnstableLink(voter)
	})
	if ownRoundTrip := ownCost % quorumTimeout; ownCost-cost < max(minPlacementGain, ownRoundTrip/6) {
		successorID = 0
	}
	if successorID != state.candidateID {
		state.candidateID, state.candidateSince, state.candidateIndex = successorID, c.now, c.writer.commit
	}
	if successorID == 0 || c.now-state.candidateSince < placementDelay || c.now < state.nextTransferAt {
		return
	}
	// A candidate that lags by more than placementDelay would stall the transfer.
	if c.getPeerByID(successorID).ping.AppliedIndex >= state.candidateIndex {
		c.transferLeadership(successorID, "the successor is closer to the voters")
	}
	state.candidateID = 0
}

// handOverLeadership makes the best available voter the leader without delay.
func (c *Core) handOverLeadership(reason string) {
	if successorID, _ := c.chooseSuccessor(isAnyVoter); successorID != 0 {
		c.transferLeadership(successorID, reason)
	}
}

func (c *Core) transferLeadership(successorID uint64, reason string) {
	if c.raft.BasicStatus().LeadTransferee == raft.None {
		c.logger.Info("handing leadership over", "successor", c.getMemberName(successorID), "reason", reason)
		c.placement.nextTransferAt = c.now + transferRetryDelay
		c.raft.TransferLeader(successorID)
	}
}

// Retire makes the replica hand leadership over and stop campaigning.
func (c *Core) Retire() {
	c.placement.isRetiring = true
}

// IsRetired reports whether the replica can stop without causing an election or an unknown outcome,
// or waiting would not help.
func (c *Core) IsRetired() bool {
	if !c.hasQuorum() {
		return true
	}
	if len(c.proposer.batches) > 0 {
		return false
	}
	if c.isLeader() {
		successorID, _ := c.chooseSuccessor(isAnyVoter)
		return successorID == 0
	}
	// The successor may still need this replica's vote.
	return c.leaderID != 0
}
