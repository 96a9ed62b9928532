package core

import "time"

// On a long link, the commands and announcements of a millisecond share one message, whose headers would
// otherwise outweigh them. A command that follows a quiet millisecond does not wait.
const (
	maxSendInterval = time.Millisecond
	// intervalsPerRoundTrip keeps the wait below a fiftieth of a round trip.
	intervalsPerRoundTrip = 50
	// minSendInterval is about the resolution of a timer. Links that allow less get no pacing.
	minSendInterval = 200 * time.Microsecond
)

// getSendInterval returns the least time between two messages with commands.
func (c *Core) getSendInterval() time.Duration {
	interval, hasPeer := maxSendInterval, false
	for _, member := range c.knownTable.GetMembers() {
		isOnCommitPath := isVoter(member) && (c.isLeader() || member.Id == c.leaderID)
		if peer := c.getPeer(member.Name); peer != nil && isOnCommitPath {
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
