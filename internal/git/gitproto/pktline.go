package gitproto

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
)

const (
	headerSize = 4
	// MaxPayloadSize is the largest payload of one packet.
	MaxPayloadSize = 65520 - headerSize

	// FlushPacket ends a message.
	FlushPacket = "0000"
	// DelimiterPacket separates the sections of a version 2 message.
	DelimiterPacket = "0001"
)

// PacketKind distinguishes data packets from the special packets.
type PacketKind int

// Kinds of packet. The value of a special kind is its length field.
const (
	KindFlush PacketKind = iota
	KindDelimiter
	KindResponseEnd
	KindData
)

// Reader reads pkt-lines. It never reads past the end of a packet, so a pack
// that follows the packets can be read from the same source.
type Reader struct {
	source    io.Reader
	header    [headerSize]byte
	payload   []byte
	byteCount int64
}

// NewReader returns a Reader of source, which should be buffered.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source}
}

// ReadPacket returns the next packet. The payload is valid until the next
// call. The error is io.EOF only if the input ends between packets.
func (r *Reader) ReadPacket() (PacketKind, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = newMalformedError("input ends inside a packet length")
		}
		return 0, nil, err
	}
	var lengthBytes [2]byte
	_, err := hex.Decode(lengthBytes[:], r.header[:])
	length := int(lengthBytes[0])<<8 | int(lengthBytes[1])
	if err != nil || length == int(KindData) || length > headerSize+MaxPayloadSize {
		return 0, nil, newMalformedError("invalid packet length %q", r.header[:])
	}
	r.byteCount += int64(max(length, headerSize))
	if length < headerSize {
		return PacketKind(length), nil, nil
	}
	r.payload = slices.Grow(r.payload[:0], length-headerSize)[:length-headerSize]
	if _, err := io.ReadFull(r.source, r.payload); err != nil {
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = newMalformedError("input ends inside a packet of %d bytes", length)
		}
		return 0, nil, err
	}
	return KindData, r.payload, nil
}

// ReadLine is ReadPacket for text: it removes the optional trailing line feed.
func (r *Reader) ReadLine() (PacketKind, []byte, error) {
	kind, payload, err := r.ReadPacket()
	return kind, bytes.TrimSuffix(payload, []byte("\n")), err
}

// readSection passes each line to handleLine until a special packet, whose
// kind it returns. The name describes the section in errors.
func (r *Reader) readSection(name string, handleLine func(line []byte) error) (PacketKind, error) {
	for {
		kind, line, err := r.ReadLine()
		if errors.Is(err, io.EOF) {
			return 0, newMalformedError("input ends inside the %s", name)
		}
		if err != nil || kind != KindData {
			return kind, err
		}
		if err := handleLine(line); err != nil {
			return 0, err
		}
	}
}

// readFinalSection is readSection for a section that must end with a flush packet.
func (r *Reader) readFinalSection(name string, handleLine func(line []byte) error) error {
	kind, err := r.readSection(name, handleLine)
	if err == nil && kind != KindFlush {
		return newMalformedError("the %s must end with a flush packet", name)
	}
	return err
}

// AppendPacket appends one packet whose payload is the concatenation of parts.
// A payload longer than MaxPayloadSize is truncated.
func AppendPacket(buffer []byte, parts ...string) []byte {
	start := len(buffer)
	buffer = beginPacket(buffer)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return endPacket(buffer, start)
}

// AppendError appends a packet that makes the client print message and fail.
func AppendError(buffer []byte, message string) []byte {
	return AppendPacket(buffer, "ERR ", message, "\n")
}

// beginPacket reserves the length field, which endPacket fills.
func beginPacket(buffer []byte) []byte {
	return append(buffer, FlushPacket...)
}

// endPacket completes the packet that begins at buffer[start].
func endPacket(buffer []byte, start int) []byte {
	length := min(len(buffer)-start, headerSize+MaxPayloadSize)
	hex.Encode(buffer[start:], []byte{byte(length >> 8), byte(length)})
	return buffer[:start+length]
}
