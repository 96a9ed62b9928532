package wan

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// A packet has this layout. Fields without a size are unsigned varints, and times are microseconds.
//
//	packet:  connectionID[8] flags[1] number sentAt [ack] segment*
//	ping:    connectionID[8] flags[1] number addressLength address[addressLength] padding
//	ack:     echoNumber echoSentAt echoDelay packetCount byteCount offset window rangeCount (gap length)*
//	segment: offset length data[length]
//
// Each packet and ping is followed by its tag, in a datagram and on a lane.
const (
	// maxDatagramBytes fits IPv6's minimum MTU, and so passes through any tunnel.
	maxDatagramBytes = 1232
	minDatagramBytes = prefixBytes + tagBytes
	maxPacketBytes   = maxDatagramBytes - tagBytes
	prefixBytes      = connectionIDBytes + 1
	// maxSegmentBytes lets a segment fit into any packet that has no ack.
	maxSegmentBytes       = maxPacketBytes - prefixBytes - 2*binary.MaxVarintLen64 - maxSegmentHeaderBytes
	maxSegmentHeaderBytes = binary.MaxVarintLen64 + 2
	// maxAckRanges lets an ack fit into a packet: a gap or a length within maxWindowBytes takes 4 bytes.
	maxAckRanges      = 128
	connectionIDBytes = 8
	// maxFieldValue keeps sums of fields, and times in nanoseconds, from overflowing.
	maxFieldValue = 1 << 52
)

const (
	flagHasAck byte = 1 << iota
	// flagWantsAck marks a packet that has segments or is a probe.
	flagWantsAck
	// flagUDPPasses tells the accepting end that datagrams pass in both directions.
	flagUDPPasses
	// flagPing marks a ping, and the accepting end's answer to it.
	flagPing
	// flagPrefersTCP marks a packet whose sender has measured TCP as the better carrier.
	flagPrefersTCP
	// flagQuiet marks a packet of an idle path, whose ack may wait for quietAckDelay.
	flagQuiet
)

// connectionID is random, so a packet never reaches another connection or a later process.
type connectionID [connectionIDBytes]byte

type packet struct {
	flags byte
	// number counts the sender's packets from 1.
	number   uint64
	sentAt   time.Duration
	ack      ack
	segments []segment
}

// segment is a run of a stream's bytes.
type segment struct {
	offset uint64
	data   []byte
}

func (s segment) getEnd() uint64 { return s.offset + uint64(len(s.data)) }

// byteRange is the offsets from start up to, but not including, end.
type byteRange struct{ start, end uint64 }

func (r byteRange) getLength() int { return int(r.end - r.start) }

// ack is a receiver's whole state, so a later ack replaces a lost one.
type ack struct {
	// The packet with the highest number, and how long ago it arrived.
	echoNumber uint64
	echoSentAt time.Duration
	echoDelay  time.Duration
	// The totals of all packets that arrived.
	packetCount, byteCount uint64
	// offset is the first missing byte. The receiver accepts the window bytes from there.
	offset, window uint64
	// ranges arrived beyond offset, in order. If there are maxAckRanges, more may have.
	ranges []byteRange
}

func appendFields(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func toMicroseconds(duration time.Duration) uint64 { return uint64(duration / time.Microsecond) }

func appendAck(buffer []byte, a ack) []byte {
	buffer = appendFields(buffer, a.echoNumber, toMicroseconds(a.echoSentAt), toMicroseconds(a.echoDelay),
		a.packetCount, a.byteCount, a.offset, a.window, uint64(len(a.ranges)))
	previousEnd := a.offset
	for _, received := range a.ranges {
		buffer = appendFields(buffer, received.start-previousEnd, received.end-received.start)
		previousEnd = received.end
	}
	return buffer
}

// fieldReader reads varints, and returns 0 once one is malformed.
type fieldReader struct {
	unread      []byte
	isMalformed bool
}

func (r *fieldReader) readField(maxValue uint64) uint64 {
	value, byteCount := binary.Uvarint(r.unread)
	if r.isMalformed || byteCount <= 0 || value > maxValue {
		r.isMalformed = true
		return 0
	}
	r.unread = r.unread[byteCount:]
	return value
}

func (r *fieldReader) readTime() time.Duration {
	return time.Duration(r.readField(maxFieldValue)) * time.Microsecond
}

// parse replaces p with the packet in data, whose segments then refer to data. It reports whether data is valid.
func (p *packet) parse(data []byte) bool {
	if len(data) < prefixBytes {
		return false
	}
	reader := fieldReader{unread: data[prefixBytes:]}
	*p = packet{flags: data[connectionIDBytes], ack: ack{ranges: p.ack.ranges[:0]}, segments: p.segments[:0]}
	p.number = reader.readField(maxFieldValue)
	p.sentAt = reader.readTime()
	if p.flags&flagHasAck != 0 {
		p.ack.parse(&reader)
	}
	for len(reader.unread) > 0 && !reader.isMalformed {
		offset := reader.readField(maxFieldValue)
		length := int(reader.readField(maxSegmentBytes))
		if length == 0 || length > len(reader.unread) {
			return false
		}
		p.segments = append(p.segments, segment{offset, reader.unread[:length]})
		reader.unread = reader.unread[length:]
	}
	return !reader.isMalformed
}

func (a *ack) parse(reader *fieldReader) {
	a.echoNumber = reader.readField(maxFieldValue)
	a.echoSentAt = reader.readTime()
	a.echoDelay = reader.readTime()
	a.packetCount = reader.readField(maxFieldValue)
	a.byteCount = reader.readField(maxFieldValue)
	a.offset = reader.readField(maxFieldValue)
	a.window = reader.readField(maxWindowBytes)
	end := a.offset
	for range reader.readField(maxAckRanges) {
		start := end + reader.readField(maxWindowBytes)
		end = start + reader.readField(maxWindowBytes)
		a.ranges = append(a.ranges, byteRange{start, end})
	}
}

// ping tests whether datagrams pass. It has the size of the largest packet.
type ping struct {
	// number counts the dialing end's pings from 1. An answer repeats it.
	number uint64
	// address is the source of the ping in an answer, and that of the latest answer in a ping. It may be invalid.
	address netip.AddrPort
}

// encode returns p in buffer's memory.
func (p ping) encode(id connectionID, buffer []byte) []byte {
	address, _ := p.address.MarshalBinary() // It never fails.
	clear(buffer)
	header := append(append(buffer[:0], id[:]...), flagPing)
	return append(appendFields(header, p.number, uint64(len(address))), address...)[:maxPacketBytes]
}

func parsePing(data []byte) (p ping, isValid bool) {
	reader := fieldReader{unread: data[prefixBytes:]}
	p.number = reader.readField(maxFieldValue)
	length := int(reader.readField(maxPacketBytes))
	if reader.isMalformed || length > len(reader.unread) {
		return ping{}, false
	}
	err := p.address.UnmarshalBinary(reader.unread[:length])
	return p, err == nil
}
