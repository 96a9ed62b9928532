package core

import (
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// Only the leader replicates, so a member that cannot reach it takes no requests, although it may reach a
// majority. Voters therefore tell the leader which members they reach, and it hands over to a voter that
// reaches all that it does and one more. Each such move adds a member, so a cut causes no second one.
//
// A saturated read or cache replica loses one voter after another, so no move helps it. Its links to followers
// fail too, which no cut of the leader's link causes. A follower reports such a link as unreliable.

const (
	// stableContactDuration is how long a link must have worked before leadership moves back across it.
	stableContactDuration = 30 * time.Second
	// linkFailureRetention is how long a link counts as unreliable after a failure.
	linkFailureRetention = 5 * time.Minute
	// unreliableLinkTimeout replaces the silence timeout where the successor's link to the lost member is unreliable.
	// It leaves time for the handover within the 10 s that docs/guarantees.md promises.
	unreliableLinkTimeout = 8 * time.Second
	// maxLinkFailureGap is the shortest gap that counts as a cut, and not as a failure of an unreliable link.
	maxLinkFailureGap = 10 * time.Second
)

// contact is a period of the local clock in which messages passed between two members in both directions.
type contact struct {
	start, end time.Duration
	// isUnreliable is set only in a reported contact.
	isUnreliable bool
}

func (p *peerState) getContact() contact { return contact{start: p.reachableSince, end: p.reachableAt} }

// getSilenceTimeout returns the silence after which peer, or the link to it, counts as failed.
func (c *Core) getSilenceTimeout(peer *peerState) time.Duration {
	silence := max(peer.silence.getLongest(c.now), c.election.ownSilence.getLongest(c.now))
	return min(max(minLeaderTimeout+peer.roundTrip, silenceFactor*silence), maxLeaderTimeout)
}

// extendContact records that messages passed between this replica and peer in both directions at reachableAt.
func (c *Core) extendContact(peer *peerState, reachableAt time.Duration) {
	if reachableAt-peer.reachableAt > minLeaderTimeout+peer.roundTrip {
		c.recordLinkFailure(peer)
		peer.reachableSince, peer.gapEndedAt = reachableAt, c.now
	}
	if reachableAt-peer.reachableAt >= quorumTimeout {
		peer.reconnectedAt = reachableAt
	}
	peer.reachableAt = max(peer.reachableAt, reachableAt)
}

// recordLinkFailure runs at the end of a gap in the contact with peer. It counts the gap if peer is a read or cache
// replica, and both ends kept their contact with the leader, so that only this link failed. It ignores a gap that began
// while this replica led, so that any series of cuts at the leader is cured, and one of maxLinkFailureGap or more.
func (c *Core) recordLinkFailure(peer *peerState) {
	leader, gapStart := c.getPeerByID(c.leaderID), peer.reachableAt
	// A ping that a cut has delayed sets reachableAt to a time within that cut. The rest of the cut is no new gap.
	isNewGap := gapStart >= peer.gapEndedAt
	if leader == nil || !c.isActiveReader(peer.name) || !isNewGap || gapStart <= c.placement.ledAt || c.now-gapStart >= maxLinkFailureGap {
		return
	}
	reported := getReportedContact(leader, peer.memberID)
	viaLeader := contact{start: max(leader.reachableSince, reported.start), end: min(leader.reachableAt, reported.end)}
	if viaLeader.start <= gapStart && viaLeader.end-gapStart > minLeaderTimeout+peer.roundTrip {
		if c.now >= peer.unreliableUntil {
			c.logger.Info("the link to a peer is unreliable", "peer", peer.name, "gap", c.now-gapStart)
		}
		peer.unreliableUntil = c.now + linkFailureRetention
	}
}

// listContacts describes the members that this replica reaches, also under a new id, which only a leader that reaches them can admit.
func (c *Core) listContacts(listsOnlyReaders bool) (contacts []*wire.Contact) {
	for _, member := range c.knownTable.GetMembers() {
		if peer := c.getPeer(member.Name); c.isReachable(peer, quorumTimeout) && (member.IsReader || !listsOnlyReaders) {
			own := peer.getContact()
			contacts = append(contacts, &wire.Contact{
				MemberId: member.Id, Age: int64(c.now - own.end), Duration: int64(own.end - own.start),
				IsUnreliable: c.now < peer.unreliableUntil,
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
			return contact{start: end - time.Duration(reported.Duration), end: end, isUnreliable: reported.IsUnreliable}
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
		timeout := c.getSilenceTimeout(member)
		if reported.isUnreliable {
			timeout = unreliableLinkTimeout
		}
		return reported.end-max(reported.start, own.end) > timeout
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
