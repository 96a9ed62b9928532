package core

import (
	"errors"

	"causal.example/causal/internal/consensus/wire"
)

// A voter whose disk was rolled back unnoticed can form a majority with the voters that missed the same
// entries. The cluster then has two committed histories, which Raft assumes to be impossible and does not
// notice. So every ping names a committed entry, and whoever has committed that index compares the terms.
// Terms identify entries even then, because such a majority skips a random number of them (skipTerms).
//
// Forked replicas exchange only pings. The smaller side stops answering and leaves its disk as it is,
// since that has acknowledged commands which the other side lacks.

// ErrDiverged is the Status.Err of a replica whose committed log contradicts that of the other voters.
var ErrDiverged = errors.New("this replica has committed other commands than its peers, " +
	"because a voter's disk was rolled back; keep its data directory and see docs/failures.md")

// hasForkedFrom reports whether the entry that ping names as committed contradicts this replica's log.
func (c *Core) hasForkedFrom(ping *wire.Ping) bool {
	own := c.log.getCommitted()
	if ping.CommittedIndex > own.index {
		// Terms never decrease along a log.
		return ping.CommittedTerm < own.term
	}
	term := c.log.terms.getTerm(ping.CommittedIndex)
	return term != 0 && term != ping.CommittedTerm
}

// checkFork updates what is known about a fork between this replica and the sender of ping.
func (c *Core) checkFork(peer *peerState, ping *wire.Ping) {
	isForked := c.hasForkedFrom(ping) || ping.ForkedIncarnation == c.incarnation
	if isForked && !peer.isForked {
		peer.isForked, peer.nextPingAt, peer.reachableAt = true, 0, distantPast
		// A sample may be an applied index of the other history, which this replica would never reach in time.
		c.lag.samples = nil
		c.logger.Error("a peer has committed other commands than this replica, because a voter's disk was rolled back",
			"peer", peer.name, "committed_index", c.log.getCommitted().index,
			"peer_committed_index", ping.CommittedIndex)
	}
}

// isDiverged reports whether at least as many voters contradict this replica as agree with it, itself
// included. A forked peer that the table does not list may be a voter of the other history.
func (c *Core) isDiverged() bool {
	forkedCount, agreeingCount := 0, 0
	if own := findMemberByID(c.knownTable, c.id); own != nil && isVoter(own) {
		agreeingCount++
	}
	for _, peer := range c.peers {
		member := findMemberByName(c.knownTable, peer.name)
		switch {
		case peer.isForked && !member.GetIsReader():
			forkedCount++
		case member != nil && isVoter(member) && member.Id == peer.memberID:
			agreeingCount++
		}
	}
	return forkedCount > 0 && forkedCount >= agreeingCount
}

// isBehindCommitted reports whether a log that ends at last lacks an entry that a peer has committed. Such
// a log can win an election only with the vote of a disk that has lost that entry.
func (c *Core) isBehindCommitted(last entryID) bool {
	for _, peer := range c.peers {
		committed := entryID{term: peer.ping.GetCommittedTerm(), index: peer.ping.GetCommittedIndex()}
		if !peer.isForked && last.isBehind(committed) && findMemberByName(c.knownTable, peer.name) != nil {
			return true
		}
	}
	return false
}
