package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzOmittedBatchesAreRestored builds one batch per byte of owners. The byte selects the proposer: the recipient,
// one whose batches the recipient has, or one whose batches it lacks.
func FuzzOmittedBatchesAreRestored(f *testing.F) {
	for _, owners := range []string{"", "0", "1", "11", "010", "101", "0110", "2", "12", "21", "10210"} {
		f.Add([]byte(owners), []byte("\x12\x00 looks like a header"))
	}
	f.Fuzz(func(t *testing.T, owners, command []byte) {
		var payload, foreign []byte
		known := map[BatchID][]byte{}
		for index, owner := range owners {
			header := &BatchHeader{Incarnation: 1 + uint64(owner%3), Sequence: uint64(index), CommandCount: 1}
			batch, err := AppendBatchHeader(EncodeCommand(command), header)
			require.NoError(t, err)
			payload = append(payload, batch...)
			if header.Incarnation >= 2 {
				known[BatchID{header.Incarnation, header.Sequence}] = batch
			} else {
				foreign = append(foreign, batch...)
			}
		}
		entry := OmitBatches(payload, 2, func(id BatchID) bool { return id.Incarnation == 3 })
		require.True(t, bytes.Equal(foreign, entry.Data))
		restored, isComplete := RestoreBatches(entry, 2, func(id BatchID) []byte { return known[id] })
		require.True(t, isComplete && bytes.Equal(payload, restored))
		_, isComplete = RestoreBatches(entry, 2, func(BatchID) []byte { return nil })
		require.Equal(t, len(known) == 0, isComplete)
	})
}
