package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// leaderTimeout is the silence after which a follower gives up its leader.
	leaderTimeout = time.Second
	// A replica without a leader campaigns after a random delay of up to campaignJitter. After a
	// campaign or a vote it also waits for campaignTimeout.
	campaignJitter  = 500 * time.Millisecond
	campaignTimeout = 500 * time.Millisecond
	// checkQuorumInterval is the period in which a leader must hear from a majority, and the time
	// limit of a leadership transfer.
	checkQuorumInterval = 600 * time.Millisecond
)

// electionState replaces Raft's election timer, whose randomness cannot be seeded. Only a leader
// ticks Raft. A follower therefore rejects candidates until it forgets its leader.
type electionState struct {
	leaderContactAt time.Duration
	campaignAt      time.Duration
	nextHeartbeatAt time.Duration
	// isRetiring is true if the replica is about to stop, and so avoids leadership.
	isRetiring bool
}

func (c *Core) resetElectionTimers() {
	c.election.leaderContactAt = c.now
	c.scheduleCampaign(campaignTimeout)
}

func (c *Core) scheduleCampaign(delay time.Duration) {
	c.election.campaignAt = c.now + delay + time.Duration(c.random.Int64N(int64(campaignJitter)))
}

func (c *Core) runElectionTimers() {
	switch {
	case c.isLeader():
		if c.now >= c.election.nextHeartbeatAt {
			c.election.nextHeartbeatAt = c.now + heartbeatInterval
			c.raft.Tick()
			c.observeLeader()
		}
		if c.election.isRetiring {
			c.transferLeadership()
		}
	case c.leaderID != 0:
		if c.now-c.election.leaderContactAt > leaderTimeout || c.hasLeaderResigned() {
			c.forgetLeader()
			c.scheduleCampaign(0)
		}
	default:
		c.commitKnownTable()
		if c.now >= c.election.campaignAt && c.mayCampaign() {
			// Campaign only fails for a message that is not MsgHup.
			_ = c.raft.Campaign()
			c.scheduleCampaign(campaignTimeout)
		}
	}
}

// hasLeaderResigned reports whether the leader itself says that it no longer leads this term.
func (c *Core) hasLeaderResigned() bool {
	leader := c.getPeerByID(c.leaderID)
	return leader != nil && leader.pingReceivedAt > c.election.leaderContactAt+heartbeatInterval &&
		leader.ping.GetLeaderId() != c.leaderID
}

func (c *Core) forgetLeader() {
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

func (c *Core) mayCampaign() bool {
	return c.disk.isChecked && !c.election.isRetiring && slices.Contains(getVoterIDs(c.table), c.id) && c.mayVoteFor(c.log.last)
}

func (c *Core) isTransferringLeadership() bool {
	return c.raft.BasicStatus().LeadTransferee != raft.None
}

// chooseSuccessor returns the reachable voter with the longest log, or 0.
func (c *Core) chooseSuccessor() (successorID uint64) {
	var highestIndex uint64
	for _, memberID := range getVoterIDs(c.table) {
		if index := c.getProgress(memberID).Match; c.getRecentPing(memberID, recentContactTimeout) != nil && index > highestIndex {
			successorID, highestIndex = memberID, index
		}
	}
	return successorID
}

func (c *Core) transferLeadership() {
	if successorID := c.chooseSuccessor(); successorID != 0 && c.isLeader() && !c.isTransferringLeadership() {
		c.raft.TransferLeader(successorID)
	}
}

// Retire makes the replica hand leadership over and stop campaigning.
func (c *Core) Retire() {
	c.election.isRetiring = true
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
		return c.chooseSuccessor() == 0
	}
	// The successor may still need this replica's vote.
	return c.leaderID != 0
}
