package core

import (
	"slices"
	"time"
)

// On long links, a replica sends a peer the commands, barrier messages and announcement of a millisecond in one write,
// whose headers and CPU time would otherwise outweigh them. One that follows a quiet millisecond does not wait.
const (
	maxSendInterval = time.Millisecond
	// intervalsPerRoundTrip keeps the wait small against the shortest round trip to a voter.
	intervalsPerRoundTrip = 50
	// minSendInterval is about the resolution of a timer. Links that allow less get no pacing.
	minSendInterval = 200 * time.Microsecond
)

// Under load every replica paces its commands and barrier rounds, on any link. Each message, log write and apply
// has a fixed cost, which at a high rate exceeds that of the commands in it.
const (
	// The interval grows from 0 at minPacedRate to maxSendInterval at fullyPacedRate, in commands per second.
	minPacedRate, fullyPacedRate = 8_000, 16_000
	rateWindow                   = 20 * time.Millisecond
)

// Each write to a read or cache replica costs the leader a compression, a packet and an acknowledgement, and commits
// nothing. So the interval between the writes to one grows with their number (journal/many-cache-replicas.md).
const (
	writeIntervalPerReader = 250 * time.Microsecond
	maxReaderWriteInterval = 8 * time.Millisecond
)

// getReaderWriteInterval keeps the leader's writes to all readers at about 4,000 a second. One or two readers do not wait.
func (c *Core) getReaderWriteInterval() time.Duration {
	readerCount := 0
	for _, member := range c.knownTable.GetMembers() {
		if member.IsReader {
			readerCount++
		}
	}
	if interval := time.Duration(readerCount) * writeIntervalPerReader; readerCount > 2 {
		return min(interval, maxReaderWriteInterval)
	}
	return 0
}

// pacingState limits how often commands and barrier rounds are sent.
type pacingState struct {
	nextSendAt time.Duration
	// hasAcknowledged is true if this Drain sends an acknowledgement, which never waits, and takes the rest along.
	hasAcknowledged bool
	// commandCount is the cluster's commands that were applied here since windowStartedAt.
	commandCount    int
	windowStartedAt time.Duration
	// loadInterval follows from the rate of the previous window.
	loadInterval time.Duration
}

func (p *pacingState) updateLoadInterval(now time.Duration) {
	if elapsed := now - p.windowStartedAt; elapsed >= rateWindow {
		load := (float64(p.commandCount)/elapsed.Seconds() - minPacedRate) / (fullyPacedRate - minPacedRate)
		p.loadInterval = time.Duration(min(max(load, 0), 1) * float64(maxSendInterval))
		p.commandCount, p.windowStartedAt = 0, now
	}
}

// getLinkInterval returns the least time between two messages with commands that the links call for.
func (c *Core) getLinkInterval() time.Duration {
	interval, hasPeer := maxSendInterval, false
	for _, member := range c.knownTable.GetMembers() {
		if peer := c.getPeer(member.Name); c.isReachable(peer, quorumTimeout) && isVoter(member) {
			interval, hasPeer = min(interval, peer.roundTrip/intervalsPerRoundTrip), true
		}
	}
	if !hasPeer || interval < minSendInterval {
		return 0
	}
	return interval
}

// sendPacedMessages passes the waiting commands to the leader or to its log, and sends the barrier messages and the
// leader's durable index. If that is not due yet, it asks for a Drain when it is.
func (c *Core) sendPacedMessages() {
	pacing, proposer := &c.pacing, &c.proposer
	hasRequests := proposer.open != nil || proposer.hasUnsentBatches || len(c.inbox.entries) > 0 ||
		c.needsBarrierRound() || slices.ContainsFunc(c.peers, needsBarrierReply)
	if c.now < pacing.nextSendAt && !pacing.hasAcknowledged {
		c.processReady()
		if hasRequests || c.hasUnannouncedIndex() {
			c.output.DrainDelay = pacing.nextSendAt - c.now
		}
	} else {
		if hasRequests {
			pacing.nextSendAt = c.now + max(c.getLinkInterval(), pacing.loadInterval)
		}
		c.startBarrierRound()
		c.sendProposals()
		c.appendInbox()
		c.processReady()
		c.announceDurableIndex()
		c.sendBarrierReplies()
	}
	pacing.hasAcknowledged = false
}
