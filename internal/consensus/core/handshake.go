package core

import (
	"math/bits"
	"time"

	"causal.example/causal/internal/consensus/wire"
)

// The network may deliver a message long after its sender has died, or to a later process than the one
// that it was sent to. So two processes first confirm each other by pings, and every other message names
// that pair in its session tag.
//
// Invariant: peerState.incarnation only moves to a process that started later. At most one process runs
// under a name, so one that echoes a ping sent after the previous process was confirmed is its successor.

// pingEcho is the last ping that arrived under one name, from any process. The next ping echoes it.
type pingEcho struct {
	incarnation uint64
	sentAt      int64
	receivedAt  time.Duration
}

// getSessionTag returns the tag of the messages from the process sender to the process recipient.
func getSessionTag(sender, recipient uint64) uint32 {
	return uint32(sender ^ bits.RotateLeft64(recipient, 32))
}

// confirmSender records ping for the echo, and reports whether it is the newest ping of the process that
// runs under the name of peer now.
func (c *Core) confirmSender(peer *peerState, ping *wire.Ping) bool {
	sender := ping.Sender
	if sender.Incarnation != peer.echo.incarnation {
		// A new process waits for this replica to check its disk.
		peer.nextPingAt = 0
	}
	if sender.Incarnation != peer.echo.incarnation || ping.SentAt >= peer.echo.sentAt {
		peer.echo = pingEcho{incarnation: sender.Incarnation, sentAt: ping.SentAt, receivedAt: c.now}
	}
	if sender.Incarnation == peer.incarnation {
		if ping.SentAt < peer.ping.SentAt {
			return false
		}
		peer.silence.recordGap(c.now, c.now-peer.pingReceivedAt)
		return true
	}
	if ping.EchoIncarnation != c.incarnation || time.Duration(ping.EchoSentAt) < peer.confirmedAt {
		return false
	}
	*peer = peerState{
		name: peer.name, address: peer.address, reportedAddress: peer.reportedAddress, echo: peer.echo, reachableAt: distantPast,
		memberID: sender.MemberId, incarnation: sender.Incarnation, confirmedAt: c.now,
	}
	return true
}

// isInSession reports whether this replica may exchange messages other than pings with peer.
func (c *Core) isInSession(peer *peerState) bool {
	return peer != nil && peer.ping != nil && c.disk.isChecked && !peer.isForked &&
		findMemberByID(c.knownTable, peer.memberID).GetName() == peer.name && c.isDiskCurrent(peer.ping)
}

// admitEnvelope returns the sender of an envelope that is not a ping, or nil if it must be ignored.
func (c *Core) admitEnvelope(senderName string, envelope *wire.Envelope) *peerState {
	peer := c.getPeer(senderName)
	if c.haltReason != nil || !c.isInSession(peer) {
		return nil
	}
	if envelope.Session != getSessionTag(peer.incarnation, c.incarnation) {
		return nil
	}
	if envelope.WriteCount > c.disk.marks[peer.memberID].GetWriteCount() {
		c.recordMark(&wire.DiskMark{
			MemberId: peer.memberID, Incarnation: peer.incarnation, WriteCount: envelope.WriteCount,
		})
	}
	return peer
}

// buildMessage addresses envelope to the process that has memberID, if there is a session with it.
func (c *Core) buildMessage(memberID uint64, stream Stream, envelope *wire.Envelope) (Message, bool) {
	peer := c.getPeerByID(memberID)
	if !c.isInSession(peer) || peer.memberID != memberID {
		return Message{}, false
	}
	envelope.Session = getSessionTag(c.incarnation, peer.incarnation)
	envelope.WriteCount = c.writer.durableState.GetWriteCount()
	message := Message{Destination: peer.getDestination(), Stream: stream, Envelope: envelope}
	if stream == EntryStream && c.isLeader() && c.isActiveReader(peer.name) {
		message.WriteInterval = c.getReaderWriteInterval()
	}
	return message, true
}

func (c *Core) sendToMember(memberID uint64, stream Stream, envelope *wire.Envelope) {
	if message, isAddressed := c.buildMessage(memberID, stream, envelope); isAddressed {
		c.output.Messages = append(c.output.Messages, message)
	}
}
