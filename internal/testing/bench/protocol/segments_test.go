package protocol

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/gzipsegment"
)

func TestSegmentReaderReturnsTheTextAndRejectsDamage(t *testing.T) {
	// Random bytes are stored uncompressed, so the marker among them is also in the segment.
	random := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	copy(random[2000:], flushMarker)
	texts := [][]byte{[]byte("first"), random, bytes.Repeat([]byte("lock"), 50_000), []byte("first")}
	var stream bytes.Buffer
	writer := gzipsegment.NewWriter(&stream)
	for _, text := range texts {
		require.NoError(t, writer.WriteSegment(gzipsegment.Compress(text)))
	}
	require.NoError(t, writer.Close())
	require.Equal(t, len(texts)+1, bytes.Count(stream.Bytes(), flushMarker))

	readAll := func(compressed []byte) ([]byte, error) {
		reader, err := newSegmentReader(iotest.HalfReader(bytes.NewReader(compressed)))
		require.NoError(t, err)
		return io.ReadAll(reader)
	}
	text, err := readAll(stream.Bytes())
	require.NoError(t, err)
	require.Equal(t, slices.Concat(texts...), text)

	_, err = readAll(stream.Bytes()[:stream.Len()-1])
	require.Error(t, err, "a truncated stream")
	stream.Bytes()[100] ^= 1
	_, err = readAll(stream.Bytes())
	require.Error(t, err, "a changed byte")
}
