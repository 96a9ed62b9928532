package core

import "time"

const (
	// quorumTimeout is how long a replica keeps waiting without evidence of a leader with a majority.
	quorumTimeout = 1500 * time.Millisecond
	// recentContactTimeout is how long a ping describes the present.
	recentContactTimeout = 500 * time.Millisecond
	// maxElectionDuration is how long a reachable majority without a leader counts as a quorum.
	maxElectionDuration = 5 * time.Second
	// startupTimeout is how long requests wait for a new process to find its peers, and then for it
	// to apply the entries that it missed.
	startupTimeout = 2 * time.Second
)

// quorumState decides whether requests wait or fail. Safety does not depend on it.
type quorumState struct {
	// confirmedAt is the latest time at which a leader was reachable and could reach a majority.
	confirmedAt time.Duration
	// A majority of the voters was reachable and had no leader from electionStartedAt to electionSeenAt.
	electionStartedAt time.Duration
	electionSeenAt    time.Duration
	startupEndsAt     time.Duration
	isAvailable       bool
	wasEverAvailable  bool
}

// hasQuorum reports whether commands can be expected to commit.
func (c *Core) hasQuorum() bool {
	return c.haltReason == nil && c.isFollowingMajority() && !c.table.IsForming
}

// isFollowingMajority reports whether the replica reaches a majority and keeps up with it.
func (c *Core) isFollowingMajority() bool {
	return c.quorum.isAvailable && !c.lag.isLagging && !c.applier.isStateLost
}

// isStarting reports whether the replica has not had the time to find its peers and catch up.
func (c *Core) isStarting() bool {
	return !c.quorum.wasEverAvailable && c.now < c.quorum.startupEndsAt
}

// mayWaitForQuorum reports whether requests wait instead of failing at once.
func (c *Core) mayWaitForQuorum() bool {
	return c.haltReason == nil && !c.applier.isStateLost && (c.isFollowingMajority() || c.isStarting())
}

func (c *Core) updateQuorum() {
	quorum := &c.quorum
	if c.disk.isChecked && !c.isJoining() {
		voterIDs := getVoterIDs(c.table)
		quorum.confirmedAt = max(quorum.confirmedAt, c.getLeaderConfirmedAt(voterIDs))
		if seenAt := getMajorityValue(voterIDs, c.getLeaderlessAt); seenAt > quorum.electionSeenAt {
			if seenAt-quorum.electionSeenAt > quorumTimeout {
				quorum.electionStartedAt = seenAt
			}
			quorum.electionSeenAt = seenAt
		}
	}
	isElecting := c.now-quorum.electionSeenAt < quorumTimeout &&
		c.now-max(quorum.electionStartedAt, quorum.confirmedAt) < maxElectionDuration
	isAvailable := (isElecting || c.now-quorum.confirmedAt < quorumTimeout) && !c.isDiverged() && !c.knownTable.GetIsContested()
	if isAvailable != quorum.isAvailable {
		c.logger.Info("quorum changed", "is_reachable", isAvailable)
	}
	quorum.isAvailable = isAvailable
	c.updateLag()
	if isAvailable && c.lag.isLagging && (c.now < startupTimeout || c.log.applied.index < c.log.recoveredCommit.index) {
		quorum.startupEndsAt = c.now + startupTimeout
	}
	quorum.wasEverAvailable = quorum.wasEverAvailable || c.hasQuorum()
	if !c.mayWaitForQuorum() {
		c.failRequests()
	} else if !c.hasQuorum() && !c.isStarting() {
		// A forming cluster answers barriers, which learners need, but takes no commands.
		c.failProposals()
	}
}

// getLeaderConfirmedAt returns when the current leader was last known to be reachable from here and
// to reach a majority.
func (c *Core) getLeaderConfirmedAt(voterIDs []uint64) time.Duration {
	if c.isLeader() {
		return getMajorityValue(voterIDs, c.getContributingAt)
	}
	leader := c.getPeerByID(c.leaderID)
	if leader == nil || leader.ping.GetLeaderId() != c.leaderID {
		return distantPast
	}
	return min(c.getReachableAt(c.leaderID), leader.pingReceivedAt-time.Duration(leader.ping.QuorumAge))
}

// getLeaderlessAt returns when a voter was last reachable, provided that it had no leader then.
func (c *Core) getLeaderlessAt(memberID uint64) time.Duration {
	ping := c.getRecentPing(memberID, recentContactTimeout)
	if memberID == c.id && c.leaderID == 0 || ping != nil && ping.LeaderId == 0 {
		return c.getReachableAt(memberID)
	}
	return distantPast
}
