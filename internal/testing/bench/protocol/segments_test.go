package protocol

import (
	"bytes"
	"compress/gzip"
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
		reader, err := newGzipReader(iotest.HalfReader(bytes.NewReader(compressed)))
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

func TestGzipReaderDecompressesAStreamWithoutSegments(t *testing.T) {
	expectedText := bytes.Repeat([]byte("refs/heads/main"), 10_000)
	var stream bytes.Buffer
	writer, err := gzip.NewWriterLevel(&stream, gzip.BestSpeed)
	require.NoError(t, err)
	_, err = writer.Write(expectedText)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	reader, err := newGzipReader(iotest.HalfReader(&stream))
	require.NoError(t, err)
	text, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, expectedText, text)
}
