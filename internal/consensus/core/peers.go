package core

import (
	"slices"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// heartbeatInterval is the period of Raft heartbeats and of pings.
	heartbeatInterval = 50 * time.Millisecond
	// strangerTimeout is how long a silent peer that is not in the member table is still pinged.
	strangerTimeout = 10 * time.Second
)

// peerState is what this replica knows about the process that runs under one name.
type peerState struct {
	name    string
	address string
	// memberID and incarnation identify the sender of ping. memberID differs from the id in the member
	// table while the peer asks to join.
	memberID    uint64
	incarnation uint64
	// ping is the latest ping, or nil.
	ping           *wire.Ping
	pingReceivedAt time.Duration
	// reachableAt is when a ping last proved that messages pass in both directions.
	reachableAt time.Duration
	roundTrip   time.Duration
	// silence tracks the gaps between the peer's pings.
	silence silenceTracker
	// entriesSentAt is when this replica, as the leader, last sent the peer entries.
	entriesSentAt time.Duration
	nextPingAt    time.Duration
	// isForeign is true if the peer's last envelope named another cluster.
	isForeign bool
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
			peer.address, peer.pingReceivedAt = seed.Address, c.now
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

// buildMessage fills in the header of envelope.
func (c *Core) buildMessage(peer *peerState, isBulk bool, envelope *wire.Envelope) Message {
	envelope.ClusterId = c.knownTable.GetClusterId()
	envelope.Sender = c.getOwnMark()
	envelope.RecoveredWriteCount = c.disk.recoveredWriteCount
	envelope.Recipient = c.disk.marks[findMemberByName(c.knownTable, peer.name).GetId()]
	return Message{Destination: Destination{Name: peer.name, Address: peer.address}, IsBulk: isBulk, Envelope: envelope}
}

func (c *Core) sendToMember(memberID uint64, isBulk bool, envelope *wire.Envelope) {
	if peer := c.getPeerByID(memberID); peer != nil {
		c.output.Messages = append(c.output.Messages, c.buildMessage(peer, isBulk, envelope))
	}
}

// schedulePings makes the next Drain ping every peer, because what a ping reports has changed.
func (c *Core) schedulePings() {
	for _, peer := range c.peers {
		peer.nextPingAt = 0
	}
}

func (c *Core) sendPings() {
	c.peers = slices.DeleteFunc(c.peers, func(peer *peerState) bool {
		return c.now-peer.pingReceivedAt > strangerTimeout && c.knownTable != nil && findMemberByName(c.knownTable, peer.name) == nil
	})
	for _, peer := range c.peers {
		if c.now >= peer.nextPingAt && peer.address != "" {
			peer.nextPingAt = c.now + heartbeatInterval
			envelope := &wire.Envelope{Body: &wire.Envelope_Ping{Ping: c.buildPing(peer)}}
			c.output.Messages = append(c.output.Messages, c.buildMessage(peer, false, envelope))
		}
	}
}

func (c *Core) buildPing(peer *peerState) *wire.Ping {
	ping := &wire.Ping{
		SentAt:          int64(c.now),
		EchoIncarnation: peer.incarnation,
		EchoSentAt:      peer.ping.GetSentAt(),
		EchoDelay:       int64(c.now - peer.pingReceivedAt),
		Address:         c.membership.ownAddress,
		TableIndex:      c.knownTable.GetIndex(),
		Marks:           c.getPeerMarks(),
		Term:            c.term,
		LeaderId:        c.leaderID,
		QuorumAge:       int64(c.now - c.quorum.confirmedAt),
		LastIndex:       c.log.last.index,
		LastTerm:        c.log.last.term,
		AppliedIndex:    c.log.applied.index,
		DurableCommit:   c.writer.durableState.GetCommit(),
		LeaderCost:      int64(c.getLeaderCost()),
		IsJoining:       c.isJoining(),
		IsPromotable:    c.membership.catchUp == catchUpFinished,
	}
	if peer.ping.GetTableIndex() < ping.TableIndex {
		ping.Table = c.knownTable
	}
	return ping
}

func (c *Core) receivePing(senderName string, sender *wire.DiskMark, ping *wire.Ping) {
	// A removed replica is only answered, so that it learns of its removal or of its return. A sender
	// that no known table has listed is believed, since it may have been added meanwhile.
	if !isRemoved(c.knownTable, senderName) {
		c.learnTable(ping.Table)
		for _, mark := range ping.Marks {
			c.recordMark(mark)
		}
	}
	peer := c.getOrAddPeer(senderName)
	if findMemberByName(c.knownTable, senderName) == nil && ping.Address != "" {
		peer.address = ping.Address
	}
	switch {
	case peer.incarnation != sender.Incarnation:
		// Answer a new process at once, because it waits for this replica to check its disk.
		*peer = peerState{name: peer.name, address: peer.address, reachableAt: distantPast,
			memberID: sender.MemberId, incarnation: sender.Incarnation}
	case ping.SentAt < peer.ping.GetSentAt():
		return
	default:
		peer.silence.recordGap(c.now, c.now-peer.pingReceivedAt)
	}
	// A ping counts as a round trip only if the peer received a recent one shortly before.
	roundTrip := c.now - time.Duration(ping.EchoSentAt) - time.Duration(ping.EchoDelay)
	if ping.EchoIncarnation == c.incarnation && roundTrip < quorumTimeout {
		peer.reachableAt = max(peer.reachableAt, c.now-time.Duration(ping.EchoDelay))
		peer.recordRoundTrip(max(roundTrip, 0))
	}
	peer.ping, peer.pingReceivedAt = ping, c.now
	c.checkOwnMembership()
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
