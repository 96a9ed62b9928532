package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A follower gives up its leader after a silence of minLeaderTimeout plus one round trip, which is
	// what a TCP retransmission costs. The timeout grows to silenceFactor times the longest recent
	// silence of a live leader or of this process, up to maxLeaderTimeout.
	minLeaderTimeout = 300 * time.Millisecond
	maxLeaderTimeout = time.Second
	silenceFactor    = 2
	// A replica campaigns again after campaignTimeout and a random delay of up to campaignJitter.
	campaignTimeout = 400 * time.Millisecond
	campaignJitter  = 400 * time.Millisecond
	// An election takes a log write at the candidate and then one at a voter. Each further term without a leader
	// doubles campaignTimeout, at most maxCampaignDoublingCount times, so that one ends however slow those are.
	maxCampaignDoublingCount = 4
	maxCampaignTimeout       = campaignTimeout << maxCampaignDoublingCount
	// checkQuorumInterval is the period in which a leader must hear from a majority, and the time
	// limit of a leadership transfer.
	checkQuorumInterval = 600 * time.Millisecond
)

// electionState replaces Raft's election timer, whose randomness cannot be seeded. Only a leader
// ticks Raft. A follower therefore rejects candidates until it forgets its leader.
//
// Followers campaign as soon as they lose the leader, without a random delay. In that first attempt
// the one with the better log, or else the lower id, withholds its pre-vote from the other, which
// yields. So votes do not split. Later attempts are randomized as usual.
type electionState struct {
	leaderContactAt time.Duration
	campaignAt      time.Duration
	nextHeartbeatAt time.Duration
	// firstAttemptEndsAt is the end of the first attempt after the loss of a leader.
	firstAttemptEndsAt time.Duration
	hasYielded         bool
	// leaderlessTermCount is the number of terms that this replica has entered since it last had a leader.
	leaderlessTermCount int
	// earlyPreVote is the last pre-vote request that arrived while this replica still had a leader.
	earlyPreVote   *raftpb.Message
	earlyPreVoteAt time.Duration
	// ownSilence tracks the gaps between this process's own clock readings.
	ownSilence silenceTracker
}

// silenceTracker estimates the longest recent gap between events.
type silenceTracker struct {
	peak   time.Duration
	peakAt time.Duration
}

// getLongest returns the peak, reduced linearly with its age.
func (s *silenceTracker) getLongest(now time.Duration) time.Duration {
	const decayRatio = 100
	return max(s.peak-(now-s.peakAt)/decayRatio, 0)
}

// recordGap ignores a gap that is an outage, which no timeout should cover.
func (s *silenceTracker) recordGap(now, gap time.Duration) {
	if gap <= maxLeaderTimeout && gap > s.getLongest(now) {
		s.peak, s.peakAt = gap, now
	}
}

func (c *Core) getLeaderTimeout() time.Duration {
	leader := c.getPeerByID(c.leaderID)
	if leader == nil {
		return minLeaderTimeout
	}
	return c.getSilenceTimeout(leader)
}

func (c *Core) resetElectionTimers() {
	c.election.leaderContactAt = c.now
	c.postponeCampaign()
}

func (c *Core) postponeCampaign() {
	timeout := campaignTimeout << min(max(c.election.leaderlessTermCount-1, 0), maxCampaignDoublingCount)
	c.election.campaignAt = c.now + timeout + time.Duration(c.random.Int64N(int64(campaignJitter)))
}

// isWriting reports whether a log write is running or due. Votes and pre-votes wait for it, including this replica's own.
func (c *Core) isWriting() bool { return c.writer.running != nil || c.writer.next.isCounted }

// extendElection follows a log write that took writeDuration. A voter whose disk is as slow may have to finish
// another write before that of its vote. The random part keeps two slow voters from splitting the votes again.
func (c *Core) extendElection(writeDuration time.Duration) {
	if delay := min(2*writeDuration, maxCampaignTimeout); c.leaderID == 0 && c.now+delay > c.election.campaignAt && delay > 0 {
		c.election.campaignAt = c.now + delay + time.Duration(c.random.Int64N(int64(delay)))/2
	}
}

func (c *Core) runElectionTimers() {
	switch {
	case c.isLeader():
		if c.now >= c.election.nextHeartbeatAt {
			c.election.nextHeartbeatAt = c.now + heartbeatInterval
			c.raft.Tick()
			c.schedulePings()
			c.observeLeader()
		}
	case c.leaderID != 0:
		if c.now-c.election.leaderContactAt > c.getLeaderTimeout() || c.hasLeaderResigned() {
			c.abandonLeader()
		}
	default:
		c.commitKnownTable()
		if c.now >= c.election.campaignAt && !c.isWriting() && c.mayCampaign() {
			c.startCampaign()
		}
	}
}

// hasLeaderResigned reports whether the leader itself says that it no longer leads this term.
func (c *Core) hasLeaderResigned() bool {
	leader := c.getPeerByID(c.leaderID)
	return leader != nil && leader.pingReceivedAt > c.election.leaderContactAt+heartbeatInterval &&
		leader.ping.GetLeaderId() != c.leaderID
}

// ReportDisconnect reports that a connection from the replica called name has ended, as it does at once
// when a process is killed. A false report is harmless, because the other voters keep their leader.
func (c *Core) ReportDisconnect(name string) {
	if c.haltReason == nil && c.leaderID != 0 && !c.isLeader() && c.getMemberName(c.leaderID) == name {
		c.abandonLeader()
	}
}

// abandonLeader starts the first attempt at an election.
func (c *Core) abandonLeader() {
	election := &c.election
	c.forgetLeader()
	election.firstAttemptEndsAt, election.hasYielded = c.now+campaignTimeout, false
	if early := election.earlyPreVote; early != nil && c.now-election.earlyPreVoteAt < campaignTimeout && c.admitPreVote(early) {
		c.stepRaft(early)
	}
	election.earlyPreVote = nil
	if !election.hasYielded && c.mayCampaign() {
		c.startCampaign()
	}
}

// assumePreVote counts the sender of request, which has lost the tie, as a pre-vote for this replica. The sender has no
// leader and will yield, but its answer would take another half round trip. Real votes still decide the election.
func (c *Core) assumePreVote(request *raftpb.Message) {
	if request.GetTerm() == c.term+1 && c.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: request.From, To: &c.id, Term: request.Term})
	}
}

// admitPreVote breaks ties during the first attempt, and reports whether Raft should see request.
func (c *Core) admitPreVote(request *raftpb.Message) bool {
	election := &c.election
	if c.leaderID != 0 {
		election.earlyPreVote, election.earlyPreVoteAt = request, c.now
		return true
	}
	if c.now >= election.firstAttemptEndsAt || request.GetTerm() <= c.term {
		return true
	}
	last := entryID{term: request.GetLogTerm(), index: request.GetIndex()}
	if last.isBehind(c.log.last) || last == c.log.last && c.id < request.GetFrom() && c.mayCampaign() {
		if !election.hasYielded {
			c.assumePreVote(request)
		}
		return false
	}
	election.hasYielded = true
	c.postponeCampaign()
	return true
}

func (c *Core) startCampaign() {
	c.election.hasYielded = false
	// Campaign never returns an error.
	_ = c.raft.Campaign()
	c.postponeCampaign()
}

func (c *Core) forgetLeader() {
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

func (c *Core) mayCampaign() bool {
	voterIDs := getVoterIDs(c.table)
	return c.disk.isChecked && !c.placement.isRetiring && slices.Contains(voterIDs, c.id) && c.mayVoteFor(c.log.last) &&
		c.now-getMajorityValue(voterIDs, c.getReachableAt) < quorumTimeout
}
