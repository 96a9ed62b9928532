package core

import (
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// Only the leader replicates, so a member that cannot reach it takes no requests, although it may reach a
// majority. Voters therefore tell the leader which members they reach, and it hands over to a voter that
// reaches all that it does and one more. Each such move adds a member, so a cut causes no second one.

// stableContactDuration is how long a link must have worked before leadership moves back across it.
const stableContactDuration = 30 * time.Second

// contact is a period of the local clock in which messages passed between two members in both directions.
type contact struct{ start, end time.Duration }

func (p *peerState) getContact() contact { return contact{start: p.reachableSince, end: p.reachableAt} }

// getSilenceTimeout returns the silence after which peer, or the link to it, counts as failed.
func (c *Core) getSilenceTimeout(peer *peerState) time.Duration {
	silence := max(peer.silence.getLongest(c.now), c.election.ownSilence.getLongest(c.now))
	return min(max(minLeaderTimeout+peer.roundTrip, silenceFactor*silence), maxLeaderTimeout)
}

// extendContact records that messages passed between this replica and peer in both directions at reachableAt.
func (c *Core) extendContact(peer *peerState, reachableAt time.Duration) {
	if reachableAt-peer.reachableAt > minLeaderTimeout+peer.roundTrip {
		peer.reachableSince = reachableAt
	}
	if reachableAt-peer.reachableAt >= quorumTimeout {
		peer.reconnectedAt = reachableAt
	}
	peer.reachableAt = max(peer.reachableAt, reachableAt)
}

// listContacts describes the members that this replica reaches, also under a new id, which only a leader that reaches them can admit.
func (c *Core) listContacts() (contacts []*wire.Contact) {
	for _, member := range c.knownTable.GetMembers() {
		if peer := c.getPeer(member.Name); c.isReachable(peer, quorumTimeout) {
			own := peer.getContact()
			contacts = append(contacts, &wire.Contact{
				MemberId: member.Id, Age: int64(c.now - own.end), Duration: int64(own.end - own.start),
			})
		}
	}
	return contacts
}

// getReportedContact returns the latest contact between reporter and memberID that reporter has described.
func getReportedContact(reporter *peerState, memberID uint64) contact {
	for _, reported := range reporter.ping.GetContacts() {
		if reported.MemberId == memberID {
			end := reporter.pingReceivedAt - reporter.roundTrip/2 - time.Duration(reported.Age)
			return contact{start: end - time.Duration(reported.Duration), end: end}
		}
	}
	return contact{start: distantPast, end: distantPast}
}

// compareContacts calls isTrue for each member that is neither this replica nor voter, with the contact that
// each of them has with it. It reports whether any call returned true. It skips a degraded member, whose gaps are not its links'.
func (c *Core) compareContacts(voter *peerState, isTrue func(member *peerState, own, reported contact) bool) bool {
	for _, member := range c.knownTable.GetMembers() {
		peer := c.getPeer(member.Name)
		if peer != nil && peer != voter && !peer.ping.GetIsDegraded() && isTrue(peer, peer.getContact(), getReportedContact(voter, member.Id)) {
			return true
		}
	}
	return false
}

// reachesMore reports whether voter reaches every member that this replica does, and another one. A member that
// fails or returns does so for both at about the same time, which is not enough.
func (c *Core) reachesMore(voter *peerState) bool {
	isGained := func(member *peerState, own, reported contact) bool {
		return reported.end-max(reported.start, own.end) > c.getSilenceTimeout(member)
	}
	isLost := func(member *peerState, own, reported contact) bool {
		return c.isReachable(member, quorumTimeout) && own.end-reported.end > c.getSilenceTimeout(member)
	}
	return c.compareContacts(voter, isGained) && !c.compareContacts(voter, isLost)
}

// hasUnstableLink reports whether voter lacks a link to a member that this replica reaches, or has had it for
// less than stableContactDuration although both of its ends were running.
func (c *Core) hasUnstableLink(voter *peerState) bool {
	return c.compareContacts(voter, func(member *peerState, own, reported contact) bool {
		expectedStart := max(own.start, voter.reachableSince, c.now-stableContactDuration) + placementDelay
		isUnstable := own.end-reported.end > quorumTimeout || reported.start > expectedStart
		return isUnstable && c.isReachable(member, quorumTimeout)
	})
}
