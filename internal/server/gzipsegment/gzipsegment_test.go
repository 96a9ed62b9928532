package gzipsegment

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSegmentsConcatenateToAValidStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream, expected bytes.Buffer
		writer := NewWriter(&stream)
		for range rapid.IntRange(0, 5).Draw(t, "segmentCount") {
			text := bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "text"), rapid.IntRange(0, 3000).Draw(t, "repeatCount"))
			expected.Write(text)
			require.NoError(t, writer.WriteSegment(Compress(text)))
		}
		require.NoError(t, writer.Close())
		reader, err := gzip.NewReader(&stream)
		require.NoError(t, err)
		// ReadAll also verifies the checksum and the size in the trailer.
		actual, err := io.ReadAll(reader)
		if err != nil || !bytes.Equal(actual, expected.Bytes()) {
			t.Fatalf("decoded %d bytes, expected %d; error: %v", len(actual), expected.Len(), err)
		}
	})
}

func TestASegmentIsReadableBeforeTheNextOneArrives(t *testing.T) {
	const expected = "data: {}\n\n"
	source, destination := io.Pipe()
	defer source.Close()
	go func() { _ = NewWriter(destination).WriteSegment(Compress([]byte(expected))) }()

	reader, err := gzip.NewReader(source)
	require.NoError(t, err)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		t.Errorf("read %q, %v; expected %q", actual, err, expected)
	}
}
