package gzipsegment

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"pgregory.net/rapid"
)

func TestSegmentsConcatenateToAValidStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream, expected bytes.Buffer
		writer := NewWriter(&stream)
		for range rapid.IntRange(0, 5).Draw(t, "segmentCount") {
			text := bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "text"), rapid.IntRange(0, 3000).Draw(t, "repeatCount"))
			expected.Write(text)
			if err := writer.WriteSegment(Compress(text)); err != nil {
				t.Fatal(err)
			}
		}
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		reader, err := gzip.NewReader(&stream)
		if err != nil {
			t.Fatal(err)
		}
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
	if err != nil {
		t.Fatal(err)
	}
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		t.Errorf("read %q, %v; expected %q", actual, err, expected)
	}
}
