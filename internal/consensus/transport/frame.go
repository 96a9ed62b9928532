package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
)

// The dialing end of a connection writes a preamble and then frames. Integers are big-endian.
//
//	preamble: magic[8] version[4] kind[1]
//	frame:    length[4] payload[length]
//
// On a message stream every payload is an envelope. On a snapshot stream the first is an envelope,
// the others are the snapshot's bytes, and an empty one ends the stream.
const (
	preambleMagic   = "CAUSRAFT"
	protocolVersion = 2
	preambleBytes   = len(preambleMagic) + 5
	lengthBytes     = 4
	// MaxFrameBytes exceeds the largest command by more than its envelope.
	MaxFrameBytes = 65 << 20
	// bufferBytes is the size of read and write buffers, and of a snapshot frame.
	bufferBytes = 256 << 10
)

type streamKind byte

const (
	messageStream streamKind = iota + 1
	snapshotStream
)

// errProtocol reports bytes that this release's peers do not send.
var errProtocol = errors.New("peer protocol violation")

func buildPreamble(kind streamKind) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(preambleMagic), protocolVersion), byte(kind))
}

func readPreamble(source io.Reader) (streamKind, error) {
	var preamble [preambleBytes]byte
	if _, err := io.ReadFull(source, preamble[:]); err != nil {
		return 0, err
	}
	version, kind := binary.BigEndian.Uint32(preamble[len(preambleMagic):]), streamKind(preamble[preambleBytes-1])
	switch {
	case string(preamble[:len(preambleMagic)]) != preambleMagic:
		return 0, fmt.Errorf("%w: invalid preamble", errProtocol)
	case version != protocolVersion:
		return 0, fmt.Errorf("%w: the peer uses version %d, expected %d; run the same release on all replicas", errProtocol, version, protocolVersion)
	case kind != messageStream && kind != snapshotStream:
		return 0, fmt.Errorf("%w: unknown stream kind %d", errProtocol, kind)
	}
	return kind, nil
}

// appendEnvelope appends a frame that holds envelope to buffer.
func appendEnvelope(buffer []byte, envelope *wire.Envelope) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(buffer, 0), envelope)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthBytes))
	return buffer, nil
}

// frameReader reads the frames of one stream.
type frameReader struct {
	source io.Reader
	buffer []byte
	// reportLargeFrame, if set, is called before a payload above core.LargeEnvelopeBytes is read.
	reportLargeFrame func(byteCount int)
}

// readFrame returns a payload that is valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], lengthBytes)[:lengthBytes]
	if _, err := io.ReadFull(r.source, r.buffer); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(r.buffer)
	if length > MaxFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes exceeds the limit of %d", errProtocol, length, MaxFrameBytes)
	}
	if length > core.LargeEnvelopeBytes && r.reportLargeFrame != nil {
		r.reportLargeFrame(int(length))
	}
	payload := slices.Grow(r.buffer[:0], int(length))[:length]
	if length <= bufferBytes {
		r.buffer = payload
	}
	_, err := io.ReadFull(r.source, payload)
	return payload, err
}

func (r *frameReader) readEnvelope() (*wire.Envelope, error) {
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	envelope := &wire.Envelope{}
	if err := proto.Unmarshal(payload, envelope); err != nil {
		return nil, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return envelope, nil
}

// chunkReader joins the frames of a snapshot. It returns io.EOF only after the final empty frame, so
// a broken connection never looks like a complete snapshot.
type chunkReader struct {
	frames *frameReader
	unread []byte
	err    error
}

func (r *chunkReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.frames.readFrame()
		if errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		} else if r.err == nil && len(r.unread) == 0 {
			r.err = io.EOF
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// chunkWriter splits a snapshot into frames.
type chunkWriter struct{ destination io.Writer }

func (w chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, bufferBytes) {
		if err := w.writeFrame(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w chunkWriter) writeFrame(payload []byte) error {
	if _, err := w.destination.Write(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))); err != nil {
		return err
	}
	_, err := w.destination.Write(payload)
	return err
}
