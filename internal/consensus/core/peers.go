package core

import (
	"fmt"
	"slices"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// heartbeatInterval is the period of Raft heartbeats and of pings.
	heartbeatInterval = 50 * time.Millisecond
	// readerPingInterval is the period of pings between two read or cache replicas, whose number grows with the square of
	// theirs. No election or commit depends on them, and it is a small part of quorumTimeout.
	readerPingInterval = 250 * time.Millisecond
	// strangerTimeout is how long a silent peer that is not in the member table is still pinged.
	strangerTimeout = 10 * time.Second
)

// peerState is what this replica knows about the process that runs under one name.
type peerState struct {
	name    string
	address string
	// reportedAddress is the address in a ping whose sender has a table that this replica lacks. It gets the next ping too.
	reportedAddress string
	// memberID and incarnation identify the sender of ping. memberID differs from the id in the member
	// table while the peer asks to join.
	memberID    uint64
	incarnation uint64
	// confirmedAt is when the handshake with incarnation ended.
	confirmedAt time.Duration
	echo        pingEcho
	// ping is the latest ping of incarnation, or nil before the first handshake.
	ping           *wire.Ping
	pingReceivedAt time.Duration
	// reachableAt is when a ping last proved that messages pass in both directions.
	reachableAt time.Duration
	// reachableSince is the end of the last gap in reachableAt.
	reachableSince time.Duration
	// reconnectedAt is the end of the last gap in reachableAt that lasted quorumTimeout.
	reconnectedAt time.Duration
	// gapEndedAt is when the ping arrived that set reachableSince.
	gapEndedAt time.Duration
	// unreliableUntil is linkFailureRetention after the last gap that recordLinkFailure counted.
	unreliableUntil time.Duration
	roundTrip       time.Duration
	// uncheckedSince is the time of the last ping that reported no unchecked copy, or at which this replica did not lead.
	uncheckedSince time.Duration
	// silence tracks the gaps between the peer's pings.
	silence silenceTracker
	// entriesSentAt is when this replica, as the leader, last sent the peer entries.
	entriesSentAt time.Duration
	// sentIndex and announcedIndex are the highest entry and durable index that it has sent in this term.
	sentIndex, announcedIndex uint64
	nextPingAt                time.Duration
	// requestedRound is the peer's latest barrier round if it has no reply yet, or 0.
	requestedRound uint64
	bulk           bulkLink
	// isForeign is true if the peer's last ping named another cluster.
	isForeign bool
	// isForked is true if incarnation has committed other entries than this replica.
	isForked bool
}

func (c *Core) getPeer(name string) *peerState {
	for _, peer := range c.peers {
		if peer.name == name {
			return peer
		}
	}
	return nil
}

func (c *Core) getOrAddPeer(name string) *peerState {
	peer := c.getPeer(name)
	if peer == nil {
		peer = &peerState{name: name, reachableAt: distantPast}
		c.peers = append(c.peers, peer)
	}
	return peer
}

// addSeedPeers starts to ping the seeds that are not peers yet.
func (c *Core) addSeedPeers() {
	for _, seed := range c.seeds {
		if seed.Name != c.name && c.getPeer(seed.Name) == nil {
			peer := c.getOrAddPeer(seed.Name)
			peer.address, peer.echo.receivedAt = seed.Address, c.now
		}
	}
}

// getPeerByID returns the peer that the known table lists under memberID, or nil.
func (c *Core) getPeerByID(memberID uint64) *peerState {
	if member := findMemberByID(c.knownTable, memberID); member != nil {
		return c.getPeer(member.Name)
	}
	return nil
}

func (c *Core) getMemberName(memberID uint64) string {
	return findMemberByID(c.knownTable, memberID).GetName()
}

// getReachableAt returns when the disk that has memberID was last reachable in both directions.
func (c *Core) getReachableAt(memberID uint64) time.Duration {
	if memberID == c.id {
		return c.now
	}
	if peer := c.getPeerByID(memberID); peer != nil && peer.memberID == memberID {
		return peer.reachableAt
	}
	return distantPast
}

func (c *Core) isReachable(peer *peerState, timeout time.Duration) bool {
	return peer != nil && c.now-peer.reachableAt < timeout
}

// getRecentPing returns the latest ping of the disk that has memberID, or nil if that disk was not
// reachable within timeout.
func (c *Core) getRecentPing(memberID uint64, timeout time.Duration) *wire.Ping {
	if peer := c.getPeerByID(memberID); c.isReachable(peer, timeout) && peer.memberID == memberID {
		return peer.ping
	}
	return nil
}

func (p *peerState) getDestination() Destination {
	return Destination{Name: p.name, Address: p.address}
}

// schedulePings makes the next Drain ping every peer, because what a ping reports has changed.
func (c *Core) schedulePings() {
	for _, peer := range c.peers {
		peer.nextPingAt = 0
	}
}

// isActiveReader reports whether the known table lists name as a read or cache replica that has caught up.
func (c *Core) isActiveReader(name string) bool {
	member := findMemberByName(c.knownTable, name)
	return member.GetIsReader() && member.GetIsActive()
}

// mayLead reports whether the known table lists name as a voter, or as a learner that will be one.
func (c *Core) mayLead(name string) bool {
	member := findMemberByName(c.knownTable, name)
	return member != nil && !member.IsReader
}

func (c *Core) sendPings() {
	c.peers = slices.DeleteFunc(c.peers, func(peer *peerState) bool {
		isSilent := c.now-peer.echo.receivedAt > strangerTimeout
		return isSilent && c.knownTable != nil && findMemberByName(c.knownTable, peer.name) == nil
	})
	for _, peer := range c.peers {
		if c.now >= peer.nextPingAt && peer.address != "" {
			peer.nextPingAt = c.now + heartbeatInterval
			if c.isActiveReader(c.name) && c.isActiveReader(peer.name) && c.isReachable(peer, quorumTimeout) {
				// A common multiple makes the pings to all readers leave in one turn of the event loop.
				peer.nextPingAt = c.now.Truncate(readerPingInterval) + readerPingInterval
			} else if c.isLeader() || c.leaderID != 0 && peer.memberID == c.leaderID {
				// The next heartbeat, or its response, takes a ping along in the same write.
				peer.nextPingAt += 2 * TickInterval
			}
			envelope := &wire.Envelope{Body: &wire.Envelope_Ping{Ping: c.buildPing(peer)}}
			message := Message{Destination: peer.getDestination(), Envelope: envelope, OpensAllStreams: c.mayLead(c.name) || c.mayLead(peer.name)}
			c.output.Messages = append(c.output.Messages, message)
			if peer.reportedAddress != "" && peer.reportedAddress != peer.address && !c.isReachable(peer, quorumTimeout) {
				message.Destination.Address = peer.reportedAddress
				c.output.Messages = append(c.output.Messages, message)
			}
			peer.reportedAddress = ""
		}
	}
}

func (c *Core) buildPing(peer *peerState) *wire.Ping {
	committed := c.log.getCommitted()
	ping := &wire.Ping{
		ClusterId:           c.knownTable.GetClusterId(),
		Sender:              c.getOwnMark(),
		RecoveredWriteCount: c.disk.recoveredWriteCount,
		CommittedIndex:      committed.index,
		CommittedTerm:       committed.term,
		SentAt:              int64(c.now),
		EchoIncarnation:     peer.echo.incarnation,
		EchoSentAt:          peer.echo.sentAt,
		EchoDelay:           int64(c.now - peer.echo.receivedAt),
		Address:             c.membership.ownAddress,
		TableIndex:          c.knownTable.GetIndex(),
		Marks:               c.getPeerMarks(),
		Term:                c.term,
		LeaderId:            c.leaderID,
		QuorumAge:           int64(c.now - c.quorum.confirmedAt),
		LastIndex:           c.log.last.index,
		LastTerm:            c.log.last.term,
		AppliedIndex:        c.log.applied.index,
		DurableCommit:       c.writer.durableState.GetCommit(),
		LeaderCost:          int64(c.getLeaderCost()),
		IsJoining:           c.isJoining(),
		IsUncheckedCopy:     c.disk.isUncheckedCopy(),
		IsPromotable:        c.membership.catchUp == catchUpFinished,
		HasInitialCopy:      c.membership.hasInitialCopy,
		Slowness:            c.getReportedSlowness(),
		IsDegraded:          c.health.degradation.Cause != "",
		IsContested:         c.membership.isContested,
	}
	if c.leaderID != 0 && peer.memberID == c.leaderID && ping.LeaderCost > 0 {
		ping.Contacts = c.listContacts(false)
	} else if c.isLeader() && c.mayLead(peer.name) {
		ping.Contacts = c.listContacts(true)
	}
	// Only a replica with a log tells a peer which cluster to join, so a cluster ends with its last log.
	maySendTable := c.log.last.index > 0 && !c.knownTable.GetIsContested() || peer.ping.GetClusterId() != 0
	if peer.isForked {
		ping.ForkedIncarnation = peer.incarnation
	} else if maySendTable && peer.ping != nil && peer.ping.TableIndex < ping.TableIndex {
		ping.Table = c.knownTable
	}
	return ping
}

func (c *Core) receivePing(senderName string, ping *wire.Ping) {
	if replaced := FindReplacedCluster(c.knownTable, ping.ClusterId); replaced != nil {
		c.answerReplacedCluster(senderName, ping, replaced)
		return
	}
	if ping.GetSender().GetIncarnation() == 0 {
		return
	}
	if c.isForeign(senderName, ping) {
		c.probeForSuccessor(senderName, ping)
		c.leaveClusterWithoutLogs()
		return
	}
	peer := c.getOrAddPeer(senderName)
	peer.isForeign = false
	if findMemberByName(c.knownTable, senderName) == nil && ping.Address != "" {
		peer.address = ping.Address
	}
	if ping.TableIndex > c.knownTable.GetIndex() {
		peer.reportedAddress = ping.Address // The sender may have moved, and sends its table only after a handshake.
	}
	isNewest := c.confirmSender(peer, ping)
	// A removed replica is only answered, so that it learns of its removal or of its return. Its key may be
	// in other hands by now, and a mark can make a replica erase its log. A sender that no known table has
	// listed is believed, since it may have been added meanwhile.
	if !isRemoved(c.knownTable, senderName) {
		if isNewest {
			c.checkFork(peer, ping)
		}
		if isNewest && !peer.isForked {
			c.learnTable(ping.Table)
		}
		if !peer.isForked && !c.hasForkedFrom(ping) {
			c.recordMarks(ping)
			c.learnContest(ping)
		}
	}
	if !isNewest {
		return
	}
	// A ping counts as a round trip only if the peer received a recent one shortly before.
	roundTrip := c.now - time.Duration(ping.EchoSentAt) - time.Duration(ping.EchoDelay)
	if ping.EchoIncarnation == c.incarnation && roundTrip < quorumTimeout && !peer.isForked {
		c.extendContact(peer, c.now-time.Duration(ping.EchoDelay))
		peer.recordRoundTrip(max(roundTrip, 0))
	}
	if !ping.IsUncheckedCopy || !c.isLeader() {
		peer.uncheckedSince = c.now
	}
	peer.ping, peer.pingReceivedAt = ping, c.now
	c.checkOwnMembership()
}

// isForeign reports whether ping comes from another cluster.
func (c *Core) isForeign(senderName string, ping *wire.Ping) bool {
	clusterID := c.knownTable.GetClusterId()
	if clusterID == 0 || ping.ClusterId == 0 || ping.ClusterId == clusterID {
		return false
	}
	if peer := c.getPeer(senderName); peer != nil && !peer.isForeign {
		peer.isForeign = true
		c.logger.Error("ignoring a peer whose data directory belongs to another cluster", "peer", senderName)
	}
	return true
}

// leaveClusterWithoutLogs makes an empty replica that has never had a leader forget its table, as a restart would,
// if no peer with a log of that cluster has been reachable within startupTimeout.
func (c *Core) leaveClusterWithoutLogs() {
	hasLog := func(peer *peerState) bool { return c.isReachable(peer, startupTimeout) && peer.ping.GetLastIndex() > 0 }
	if c.isJoining() && c.term == 0 && c.now >= startupTimeout && !slices.ContainsFunc(c.peers, hasLog) {
		c.knownTable = nil
		c.Halt(fmt.Errorf("%w: its log is empty, and only peers of another cluster have one", ErrMustRejoin))
	}
}

// recordRoundTrip tracks the propagation delay: it follows a lower sample at once and a higher one
// slowly, so that queueing has little effect.
func (p *peerState) recordRoundTrip(sample time.Duration) {
	const smoothingFactor = 32
	if p.roundTrip == 0 || sample < p.roundTrip {
		p.roundTrip = max(sample, time.Microsecond)
	} else {
		p.roundTrip += (sample - p.roundTrip) / smoothingFactor
	}
}
