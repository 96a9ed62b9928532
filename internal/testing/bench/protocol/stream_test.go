package protocol

import (
	"bytes"
	"crypto/sha1"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestWindowsShowEachOccurrenceOnce(t *testing.T) {
	const pattern, expectedCount = "<lock>", 10_000
	text := strings.Repeat(pattern+"-", expectedCount)
	for _, stream := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		count := 0
		require.NoError(t, scanWindows(stream, len(pattern), func(window []byte) bool {
			count += bytes.Count(window, []byte(pattern))
			return false
		}))
		require.Equal(t, expectedCount, count)
	}
}

func TestPackWithAWrongByteIsRejected(t *testing.T) {
	pack := []byte("PACK\x00\x00\x00\x02\x00\x00\x00\x07entries")
	checksum := sha1.Sum(pack)
	pack = append(pack, checksum[:]...)
	verify := func() (int, error) {
		verifier := packVerifier{hash: sha1.New()}
		_, err := io.Copy(&verifier, iotest.OneByteReader(bytes.NewReader(pack)))
		require.NoError(t, err)
		return verifier.verify()
	}
	objectCount, err := verify()
	require.NoError(t, err)
	require.Equal(t, 7, objectCount)
	pack[packHeaderSize]++
	_, err = verify()
	require.ErrorContains(t, err, "wrong checksum")
}
