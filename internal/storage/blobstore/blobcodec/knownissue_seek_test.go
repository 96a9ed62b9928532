package blobcodec

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// seekCounter counts the seeks, each of which is a new request for a base in S3.
type seekCounter struct {
	io.ReadSeeker
	seekCount int
}

func (c *seekCounter) Seek(offset int64, whence int) (int64, error) {
	c.seekCount++
	return c.ReadSeeker.Seek(offset, whence)
}

// At 66 ms per request, 16 seeks per MiB limit a transfer to under 1 MiB/s.
// With a fix, a delta gives up such a base, or reads it once in sequence.
func TestKnownIssueDeltaOfAReorderedAssetSeeksForMostRecords(t *testing.T) {
	t.Parallel()
	const recordSize, targetSize, minSeeksPerMiB = 16 << 10, 2 << 20, 16
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, 2*cacheSize)
	records := slices.Collect(slices.Chunk(base, recordSize))
	random.Shuffle(len(records), func(first, second int) { records[first], records[second] = records[second], records[first] })
	target := slices.Concat(records[:targetSize/recordSize]...)
	counter := &seekCounter{ReadSeeker: bytes.NewReader(base)}

	require.NoError(t, Encode(io.Discard, bytes.NewReader(target), Base{counter, int64(len(base))}, 0, targetSize))

	require.Greater(t, counter.seekCount, minSeeksPerMiB*targetSize>>20, "fixed: make this a regression test and remove the known issue")
}
