package httpapi

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

func TestRangeThatEndsEarlyWaitsForTheLastByte(t *testing.T) {
	const size = 100
	for ranges, isVerified := range map[string]bool{
		"": false, "bytes=10-": false, "bytes=10-99": false,
		"bytes=0-0": true, "bytes=10-98": true, "bytes=0-9,90-99": true, "bytes=90-,0-9": true, "bytes=90-99,0-9": true,
	} {
		corrupt := blobstore.NewRangeReader(size, func(offset int64) (io.ReadCloser, error) {
			require.Equal(t, int64(size-1), offset)
			return nil, blobstore.ErrInvalidContent
		})
		require.Equal(t, isVerified, verifyBeforePartialRead(corrupt, size, ranges) != nil, "Range: %s", ranges)
	}
}
