package wan

import "time"

const (
	// ackDelay is how long an ack waits for more packets, or for a packet to travel in.
	ackDelay = 5 * time.Millisecond
	// quietAckDelay replaces ackDelay for a packet with flagQuiet.
	quietAckDelay = 250 * time.Millisecond
	// repeatSlack is how long a repeat that is due waits for a packet to travel in.
	repeatSlack = time.Millisecond
	// probeInterval is the longest silence of a sender with unacknowledged bytes, unless its path is quiet. The ack
	// of a probe reveals the loss of the last segments, or a window that has opened.
	probeInterval = 25 * time.Millisecond
	// stallMargin and two round trips without any packet from the peer stop everything but probes.
	stallMargin = 100 * time.Millisecond
	// unboundWindowBytes is what a peer may send before it is authenticated.
	unboundWindowBytes = 256 << 10
	// replaySlotCount is how many later packets may overtake one before it can count as lost.
	replaySlotCount = 8192
)

// Class selects how a connection competes for its Path.
type Class byte

const (
	// Urgent is for small messages that someone waits for.
	Urgent Class = iota
	// Bulk is for transfers that should take only the capacity that is left.
	Bulk
)

// stream is the protocol of one end of a connection. It is not safe for concurrent use.
type stream struct {
	id    connectionID
	class Class
	path  *Path
	// isBound is false until the peer is authenticated.
	isBound bool
	// isOverTCP is true while packets are delayed and reordered, but not lost.
	isOverTCP bool
	// isUntagged is true while the packets that arrive have no valid tag, and isLastAckUntagged if lastAck had none.
	isUntagged, isLastAckUntagged bool

	sender   sender
	receiver receiver

	// sentCount is the number of the last packet sent.
	sentCount uint64
	// pacedUntil is when the path has room for this stream's next original.
	pacedUntil time.Duration
	turnBytes  int
	// precedence is nil unless SetPrecedence was called.
	precedence *precedence
	probeAt    time.Duration
	// stallsAt is never unless a packet that wants an ack was sent after the last packet arrived.
	stallsAt time.Duration
	// hasStalled is true from a stall to the next ack, whose losses are those of an outage.
	hasStalled bool
	// lastAck is the newest ack from the peer, without its ranges.
	lastAck ack

	// nextAck counts what has arrived. Its echoed packet arrived at echoArrivedAt.
	nextAck       ack
	echoArrivedAt time.Duration
	ackAt         time.Duration
	// peerFlags are those of the echoed packet.
	peerFlags byte

	parsed  packet
	replays replayFilter
}

// replayFilter admits each packet number at most once. The slot number%replaySlotCount holds one more than the
// highest number/replaySlotCount that it has admitted.
type replayFilter [replaySlotCount]uint32

func (f *replayFilter) admitNumber(number uint64) bool {
	slot, round := &f[number%replaySlotCount], uint32(number/replaySlotCount)+1
	if round <= *slot {
		return false
	}
	*slot = round
	return true
}

func newStream(id connectionID, class Class, path *Path) *stream {
	return &stream{
		id: id, class: class, path: path, stallsAt: never, ackAt: never,
		sender: sender{limit: minWindowBytes}, receiver: receiver{limit: unboundWindowBytes},
	}
}

// bindPath moves an authenticated stream to its peer's path, and opens its window.
func (s *stream) bindPath(path *Path) {
	s.path, s.isBound = path, true
	s.receiver.limit = max(s.receiver.limit, minWindowBytes)
}

func (s *stream) isStalled(now time.Duration) bool { return now >= s.stallsAt }

// prefersTCP reports whether TCP has measured better than UDP for this stream's class.
func (s *stream) prefersTCP() bool { return s.path.choosers[s.class].prefersTCP.Load() }

// receivePacket processes data, unless it is a duplicate, and reports whether it is a valid packet.
func (s *stream) receivePacket(now time.Duration, data []byte) bool {
	p := &s.parsed
	if !p.parse(data) || p.ack.offset > s.sender.offset || p.ack.echoNumber > s.sentCount {
		return false
	}
	if !s.replays.admitNumber(p.number) {
		return true
	}
	s.hasStalled = s.hasStalled || s.isStalled(now)
	s.stallsAt = never
	s.nextAck.packetCount++
	s.nextAck.byteCount += uint64(len(data))
	if p.number > s.nextAck.echoNumber {
		s.nextAck.echoNumber, s.nextAck.echoSentAt, s.echoArrivedAt = p.number, p.sentAt, now
		s.peerFlags = p.flags
	}
	for _, received := range p.segments {
		s.receiver.addSegment(received)
	}
	if p.flags&flagQuiet != 0 && len(s.receiver.ranges) == 0 {
		s.ackAt = min(s.ackAt, now+quietAckDelay)
	} else if p.flags&flagWantsAck != 0 {
		s.ackAt = min(s.ackAt, now+ackDelay)
	}
	if p.flags&flagHasAck != 0 && p.ack.packetCount > s.lastAck.packetCount {
		s.applyAck(now, p.ack)
	}
	return true
}

func (s *stream) applyAck(now time.Duration, a ack) {
	report := feedback{deliveredBytes: int64(a.byteCount - s.lastAck.byteCount)}
	if a.echoNumber > s.lastAck.echoNumber {
		report.roundTrip, report.sentAt = now-a.echoSentAt-a.echoDelay, a.echoSentAt
	}
	if !s.isOverTCP && !s.hasStalled {
		report.sentCount = int64(a.echoNumber - s.lastAck.echoNumber)
		report.lostCount = report.sentCount - int64(a.packetCount-s.lastAck.packetCount)
	}
	reorderWindow := s.path.getRoundTrip() / 8
	if s.isOverTCP {
		// TCP repairs a loss in about one round trip.
		reorderWindow = 2 * s.path.getRecentRoundTrip()
	}
	previousOffset, backlog := s.sender.ackedOffset, s.sender.takeBacklog(now)
	s.sender.applyAck(a, a.echoSentAt-reorderWindow)
	report.costSeconds, report.costBytes = backlog.byteSeconds, float64(s.sender.ackedOffset-previousOffset)
	if s.class == Bulk {
		report.costSeconds, report.costBytes = backlog.seconds, float64(report.deliveredBytes)
	}
	// The report is the difference between two acks, and sets the rates of every connection on the path.
	if !s.isUntagged && !s.isLastAckUntagged {
		s.path.addFeedback(now, s.class, report)
	}
	s.lastAck, s.isLastAckUntagged, s.hasStalled = a, s.isUntagged, false
	s.lastAck.ranges = nil
}

// getSendTime returns when buildPacket next has a packet.
func (s *stream) getSendTime(now time.Duration) time.Duration {
	if s.sender.isEmpty() {
		return s.ackAt
	}
	earliest := min(s.ackAt, s.probeAt)
	if s.isStalled(now) {
		return earliest
	}
	if s.sender.hasOriginals() {
		earliest = min(earliest, s.pacedUntil)
	}
	if repeatAt := s.sender.getRepeatTime(); (s.class == Urgent || s.precedence != nil) && repeatAt != never {
		earliest = min(earliest, repeatAt+repeatSlack)
	}
	return earliest
}

// buildPacket returns the next packet in buffer's memory, or nil if none is due.
func (s *stream) buildPacket(now time.Duration, buffer []byte, flags byte) []byte {
	if now < s.getSendTime(now) {
		return nil
	}
	buffer = append(append(buffer[:0], s.id[:]...), 0)
	buffer = appendFields(buffer, s.sentCount+1, toMicroseconds(now))
	// An ack that may wait for long takes any packet that leaves sooner.
	if now >= s.ackAt-ackDelay/2 || s.ackAt != never && s.ackAt > now+ackDelay {
		buffer = s.appendAck(now, buffer)
		flags |= flagHasAck
	}
	headerBytes := len(buffer)
	if !s.isStalled(now) {
		buffer = s.appendSegments(now, buffer)
	}
	if len(buffer) > headerBytes || !s.sender.isEmpty() && now >= s.probeAt {
		flags |= flagWantsAck
		roundTrip := s.path.getRecentRoundTrip()
		stallsAt := now + 2*roundTrip + stallMargin
		s.probeAt = now + probeInterval
		if len(buffer) > headerBytes && s.path.isQuiet(now) {
			flags |= flagQuiet
			s.probeAt += roundTrip + quietAckDelay
			stallsAt += quietAckDelay
		} else if len(buffer) > headerBytes && s.class == Urgent && s.sender.writtenOffset-s.sender.ackedOffset <= maxSegmentBytes {
			// Repeats protect a single message, so it needs a probe only if its ack is late.
			s.probeAt += roundTrip
		}
		s.stallsAt = min(s.stallsAt, stallsAt)
	}
	if flags&(flagHasAck|flagWantsAck) == 0 {
		return nil
	}
	s.sentCount++
	buffer[connectionIDBytes] = flags
	s.path.countPacket(len(buffer), s.isOverTCP)
	return buffer
}

func (s *stream) appendAck(now time.Duration, buffer []byte) []byte {
	if s.isBound {
		s.receiver.advanceWindow(now, s.path.getRoundTrip())
	}
	a := &s.nextAck
	a.echoDelay = now - s.echoArrivedAt
	a.offset, a.window = s.receiver.offset, s.receiver.limit-s.receiver.offset
	a.ranges = s.receiver.ranges[:min(len(s.receiver.ranges), maxAckRanges)]
	s.ackAt = never
	return appendAck(buffer, *a)
}

func (s *stream) appendSegments(now time.Duration, buffer []byte) []byte {
	if s.sender.hasOriginals() && now >= s.pacedUntil {
		var retransmittedBytes int
		buffer, retransmittedBytes = s.sender.appendOriginals(buffer, now)
		s.pacedUntil = s.path.chargeOriginals(now, s.class, len(buffer), retransmittedBytes, &s.turnBytes)
		if s.class == Bulk && s.precedence != nil {
			s.pacedUntil = s.precedence.chargePacket(now, s.pacedUntil, s.path, len(buffer))
		}
	}
	if s.class != Urgent && s.precedence == nil {
		return buffer
	}
	return s.sender.appendRepeats(buffer, now, func(round, byteCount int) bool {
		if s.class == Urgent {
			return s.path.admitRepeat(now, round, byteCount, s.isOverTCP, s.precedence != nil)
		}
		return round == 0 && !s.isOverTCP && !s.sender.hasOriginals() && s.path.admitBulkRepeat(now, byteCount)
	})
}
