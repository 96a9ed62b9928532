package wan

import (
	"math"
	"sort"
	"time"
)

// never is a time after all others.
const never = time.Duration(math.MaxInt64)

// repeatDelays are the ages at which an urgent segment is repeated. Each is a delay that a loss may add. They
// are far enough apart that a burst of lost packets rarely takes every copy.
var repeatDelays = [...]time.Duration{2 * time.Millisecond, 7 * time.Millisecond}

// sentSegment is a segment that is not acknowledged in order yet.
type sentSegment struct {
	byteRange
	firstSentAt time.Duration
	// lastSentAt is never while the segment waits in sender.lostOffsets.
	lastSentAt time.Duration
}

// backlog is the time in which written bytes lacked an ack, and the integral of their number over it.
type backlog struct{ seconds, byteSeconds float64 }

// sender divides written bytes into segments, and tracks which of them to send again.
type sender struct {
	buffer pageBuffer
	// The bytes before ackedOffset have arrived, those before offset were sent, and those before writtenOffset written.
	ackedOffset, offset, writtenOffset uint64
	// backlog covers the time from the last takeBacklog to integratedAt.
	backlog      backlog
	integratedAt time.Duration
	// limit is the end of the peer's window.
	limit uint64
	// segments is in order, without gaps, and ends at offset.
	segments    []sentSegment
	lostOffsets []uint64
	// repeatIndexes holds, for each of repeatDelays, the index of the first segment that still awaits that repeat.
	repeatIndexes [len(repeatDelays)]int
}

func (s *sender) isEmpty() bool { return s.ackedOffset == s.writtenOffset }

func (s *sender) getUnsentBytes() int { return int(s.writtenOffset - s.offset) }

func (s *sender) writeBytes(now time.Duration, data []byte) {
	s.backlog = s.takeBacklog(now)
	s.buffer.storeBytes(s.writtenOffset, data)
	s.writtenOffset += uint64(len(data))
}

func (s *sender) takeBacklog(now time.Duration) backlog {
	taken := s.backlog
	if seconds := (now - s.integratedAt).Seconds(); !s.isEmpty() {
		taken.seconds += seconds
		taken.byteSeconds += seconds * float64(s.writtenOffset-s.ackedOffset)
	}
	s.backlog, s.integratedAt = backlog{}, now
	return taken
}

func (s *sender) appendSegment(buffer []byte, sent byteRange) []byte {
	return s.buffer.appendBytes(appendFields(buffer, sent.start, sent.end-sent.start), sent)
}

// hasOriginals reports whether appendOriginals has something to send.
func (s *sender) hasOriginals() bool {
	return len(s.lostOffsets) > 0 || s.offset < min(s.writtenOffset, s.limit)
}

// findSegment returns the index of the first segment that ends after offset.
func (s *sender) findSegment(offset uint64) int {
	return sort.Search(len(s.segments), func(index int) bool { return s.segments[index].end > offset })
}

func getFreeBytes(buffer []byte) int { return maxPacketBytes - len(buffer) - maxSegmentHeaderBytes }

// appendOriginals fills the packet in buffer with lost segments and then new ones.
func (s *sender) appendOriginals(buffer []byte, now time.Duration) (_ []byte, retransmittedBytes int) {
	for ; len(s.lostOffsets) > 0; s.lostOffsets = s.lostOffsets[1:] {
		index := s.findSegment(s.lostOffsets[0])
		if index == len(s.segments) || s.segments[index].start != s.lostOffsets[0] {
			continue // It was only late.
		}
		lost := &s.segments[index]
		if lost.getLength() > getFreeBytes(buffer) {
			return buffer, retransmittedBytes
		}
		buffer, lost.lastSentAt = s.appendSegment(buffer, lost.byteRange), now
		retransmittedBytes += lost.getLength()
	}
	length := min(s.getUnsentBytes(), int(s.limit-s.offset), getFreeBytes(buffer), maxSegmentBytes)
	if length <= 0 {
		return buffer, retransmittedBytes
	}
	next := byteRange{s.offset, s.offset + uint64(length)}
	s.segments = append(s.segments, sentSegment{byteRange: next, firstSentAt: now, lastSentAt: now})
	s.offset = next.end
	return s.appendSegment(buffer, next), retransmittedBytes
}

// appendRepeats fills the packet in buffer with the repeats that are due. It skips those that admit refuses.
func (s *sender) appendRepeats(buffer []byte, now time.Duration, admit func(round, byteCount int) bool) []byte {
	for round, delay := range repeatDelays {
		for index := &s.repeatIndexes[round]; *index < len(s.segments); *index++ {
			next := &s.segments[*index]
			if now < next.firstSentAt+delay || next.getLength() > getFreeBytes(buffer) {
				break
			}
			if next.lastSentAt < now && admit(round, next.getLength()) {
				buffer, next.lastSentAt = s.appendSegment(buffer, next.byteRange), now
			}
		}
	}
	return buffer
}

// getRepeatTime returns when the next repeat is due.
func (s *sender) getRepeatTime() time.Duration {
	earliest := never
	for round, index := range s.repeatIndexes {
		if index < len(s.segments) {
			earliest = min(earliest, s.segments[index].firstSentAt+repeatDelays[round])
		}
	}
	return earliest
}

// applyAck drops the segments that arrived in order. A missing segment is lost if it was last sent before lostBefore.
func (s *sender) applyAck(a ack, lostBefore time.Duration) {
	s.limit = max(s.limit, a.offset+a.window)
	ackedCount := s.findSegment(a.offset)
	if ackedCount > 0 {
		s.ackedOffset = s.segments[ackedCount-1].end
		s.buffer.releasePages(s.ackedOffset)
	}
	s.segments = s.segments[ackedCount:]
	for round := range s.repeatIndexes {
		s.repeatIndexes[round] = max(s.repeatIndexes[round]-ackedCount, 0)
	}
	if s.isEmpty() {
		s.segments = nil
	}
	gapStart := a.offset
	for _, received := range a.ranges {
		s.markLost(byteRange{gapStart, received.start}, lostBefore)
		gapStart = received.end
	}
	if len(a.ranges) < maxAckRanges {
		s.markLost(byteRange{gapStart, s.offset}, lostBefore)
	}
}

func (s *sender) markLost(gap byteRange, lostBefore time.Duration) {
	for index := s.findSegment(gap.start); index < len(s.segments); index++ {
		missing := &s.segments[index]
		if missing.start >= gap.end || missing.firstSentAt >= lostBefore {
			return
		}
		if missing.lastSentAt < lostBefore {
			missing.lastSentAt = never
			s.lostOffsets = append(s.lostOffsets, missing.start)
		}
	}
}
