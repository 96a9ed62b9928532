package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzOmittedBatchesAreRestored builds one batch per byte of owners. Its lowest bit selects the proposer.
func FuzzOmittedBatchesAreRestored(f *testing.F) {
	for _, owners := range []string{"", "0", "1", "11", "010", "101", "0110"} {
		f.Add([]byte(owners), []byte("\x12\x00 looks like a header"))
	}
	f.Fuzz(func(t *testing.T, owners, command []byte) {
		var payload, foreign []byte
		own := map[uint64][]byte{}
		for index, owner := range owners {
			header := &BatchHeader{Incarnation: 1 + uint64(owner&1), Sequence: uint64(index), CommandCount: 1}
			batch, err := AppendBatchHeader(EncodeCommand(command), header)
			require.NoError(t, err)
			payload = append(payload, batch...)
			if header.Incarnation == 2 {
				own[header.Sequence] = batch
			} else {
				foreign = append(foreign, batch...)
			}
		}
		entry := OmitBatches(payload, 2)
		require.True(t, bytes.Equal(foreign, entry.Data))
		restored, isComplete := RestoreBatches(entry, func(sequence uint64) []byte { return own[sequence] })
		require.True(t, isComplete && bytes.Equal(payload, restored))
		_, isComplete = RestoreBatches(entry, func(uint64) []byte { return nil })
		require.Equal(t, len(own) == 0, isComplete)
	})
}
