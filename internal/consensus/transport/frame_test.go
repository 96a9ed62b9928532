package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

func buildFrame(t testing.TB, payload []byte) []byte {
	frame, err := appendEnvelope(nil, &wire.Envelope{Session: 1, Body: &wire.Envelope_Forward{Forward: &wire.Forward{Payload: payload}}})
	require.NoError(t, err)
	return frame
}

func TestPreambleOfAnotherVersionIsRefused(t *testing.T) {
	preamble := buildPreamble()
	preamble[preambleBytes-1]++
	err := readPreamble(bytes.NewReader(preamble))
	if !errors.Is(err, errProtocol) || !strings.Contains(err.Error(), fmt.Sprintf("version %d, expected %d", protocolVersion+1, protocolVersion)) {
		t.Fatalf("got error %v, expected one that names both versions", err)
	}
}

func TestFrameSizeLimit(t *testing.T) {
	const largestCommandBytes = 64 << 20
	frames := frameReader{source: io.MultiReader(bytes.NewReader(buildFrame(t, make([]byte, largestCommandBytes))), strings.NewReader("\xff\xff\xff\xff"))}
	var reportedSizes []int
	frames.reportLargeFrame = func(byteCount int) { reportedSizes = append(reportedSizes, byteCount) }
	if envelope, err := frames.readEnvelope(); err != nil || len(envelope.GetForward().GetPayload()) != largestCommandBytes {
		t.Fatalf("the largest command did not fit in a frame: %v", err)
	}
	if _, err := frames.readEnvelope(); !errors.Is(err, errProtocol) {
		t.Fatalf("got error %v for an oversized frame, expected errProtocol", err)
	}
	require.Len(t, reportedSizes, 1)
	require.Greater(t, reportedSizes[0], largestCommandBytes)
}

// FuzzStream checks that any bytes give an error or envelopes that survive another encoding.
func FuzzStream(f *testing.F) {
	frame := buildFrame(f, []byte("command"))
	f.Add(slices.Concat(buildPreamble(), frame, frame))
	f.Add(slices.Concat(buildPreamble(), frame[:7]))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		err := readPreamble(source)
		for frames := (&frameReader{source: source}); err == nil; {
			var envelope *wire.Envelope
			if envelope, err = frames.readEnvelope(); err != nil {
				break
			}
			encoded, encodeErr := appendEnvelope(nil, envelope)
			decoded, decodeErr := (&frameReader{source: bytes.NewReader(encoded)}).readEnvelope()
			if encodeErr != nil || decodeErr != nil || !proto.Equal(envelope, decoded) {
				t.Fatalf("envelope %v became %v (errors %v, %v)", envelope, decoded, encodeErr, decodeErr)
			}
		}
		if !errors.Is(err, errProtocol) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("unexpected error %v", err)
		}
	})
}
