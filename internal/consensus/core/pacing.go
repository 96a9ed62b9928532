package core

import "time"

// On long links, the leader sends the commands and the announcement of a millisecond in one message, whose
// headers would otherwise outweigh them. A command that follows a quiet millisecond does not wait.
const (
	maxSendInterval = time.Millisecond
	// intervalsPerRoundTrip keeps the wait small against the shortest round trip to a voter.
	intervalsPerRoundTrip = 50
	// minSendInterval is about the resolution of a timer. Links that allow less get no pacing.
	minSendInterval = 200 * time.Microsecond
)

// getSendInterval returns the least time between two messages with commands.
func (c *Core) getSendInterval() time.Duration {
	if !c.isLeader() {
		return 0
	}
	interval, hasPeer := maxSendInterval, false
	for _, member := range c.knownTable.Members {
		if peer := c.getPeer(member.Name); c.isReachable(peer, quorumTimeout) && isVoter(member) {
			interval, hasPeer = min(interval, peer.roundTrip/intervalsPerRoundTrip), true
		}
	}
	if !hasPeer || interval < minSendInterval {
		return 0
	}
	return interval
}

// sendCommands passes the waiting commands to the leader or to its log, and the leader's durable index to the
// voters. If that is not due yet, it asks for a Drain when it is.
func (c *Core) sendCommands() {
	hasCommands := c.proposer.open != nil || len(c.inbox.entries) > 0
	if c.now < c.nextSendAt {
		c.processReady()
		if hasCommands || c.hasUnannouncedIndex() {
			c.output.DrainDelay = c.nextSendAt - c.now
		}
		return
	}
	if hasCommands {
		c.nextSendAt = c.now + c.getSendInterval()
	}
	c.sendProposals()
	c.appendInbox()
	c.processReady()
	c.announceDurableIndex()
}
