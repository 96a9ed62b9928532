package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
)

// The dialing end of a connection writes a preamble and then frames, and the accepting end writes
// keepalives with the number of frame bytes that it has read. Integers are big-endian.
//
//	preamble:  magic[8] version[4]
//	frame:     length[4] envelope[length]
//	keepalive: readBytes[8]
const (
	preambleMagic   = "CAUSRAFT"
	protocolVersion = 6
	preambleBytes   = len(preambleMagic) + 4
	lengthBytes     = 4
	// MaxFrameBytes exceeds the largest command by more than its envelope.
	MaxFrameBytes = 65 << 20
	// bufferBytes is the size of read and write buffers.
	bufferBytes = 256 << 10
)

// errProtocol reports bytes that this release's peers do not send.
var errProtocol = errors.New("peer protocol violation")

func buildPreamble() []byte {
	return binary.BigEndian.AppendUint32([]byte(preambleMagic), protocolVersion)
}

func readPreamble(source io.Reader) error {
	var preamble [preambleBytes]byte
	if _, err := io.ReadFull(source, preamble[:]); err != nil {
		return err
	}
	if string(preamble[:len(preambleMagic)]) != preambleMagic {
		return fmt.Errorf("%w: invalid preamble", errProtocol)
	}
	if version := binary.BigEndian.Uint32(preamble[len(preambleMagic):]); version != protocolVersion {
		return fmt.Errorf("%w: the peer uses version %d, expected %d; run the same release on all replicas",
			errProtocol, version, protocolVersion)
	}
	return nil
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

// hasWholeFrame reports whether the next frame of source can be read without waiting.
func hasWholeFrame(source *bufio.Reader) bool {
	buffered, _ := source.Peek(source.Buffered()) // Buffered bytes cannot fail.
	return len(buffered) >= lengthBytes && len(buffered)-lengthBytes >= int(binary.BigEndian.Uint32(buffered))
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
