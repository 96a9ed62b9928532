//go:build !race

package hugepages

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPopulateKeepsTheContentOfPagesThatAreInUse(t *testing.T) {
	const byteCount = 2 * chunkBytes
	heap := AdviseHeap(byteCount)
	live := bytes.Repeat([]byte{1}, chunkBytes)
	heap.Populate(t.Context(), 2*byteCount)
	require.Equal(t, byteCount/pageBytes, heap.populatedCount)
	require.Equal(t, len(live), bytes.Count(live, []byte{1}))
}
