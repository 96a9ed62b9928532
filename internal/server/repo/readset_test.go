package repo

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/storage/state"
)

func (r refStore) evaluateWrites(write func(*session)) []byte {
	command, err := r.Evaluate(func(txn *state.Txn) error {
		write(new(Service).newWriteSession(r.t.Context(), Request{Repository: "game"}, txn))
		return nil
	})
	require.NoError(r.t, err)
	return command
}

func TestLargeRequestConflictsOnlyWithTrunkChangesOfItsOwnFiles(t *testing.T) {
	const fileCount = 50_000
	getFile := func(index int) chain.FileID {
		return chain.FileID{Scope: chain.DefaultScope, Key: filekey.Key(fmt.Sprint("file ", index))}
	}
	for changedIndex, isAccepted := range map[int]bool{fileCount: true, fileCount - 1: false} {
		store := openRefStore(t, "main")
		large := store.evaluateWrites(func(current *session) {
			for index := range fileCount {
				current.writeFileUpdate(chain.FileUpdate{File: getFile(index)})
			}
		})
		require.True(t, store.applyCommand(store.evaluateWrites(func(current *session) {
			current.writePlan(&chain.Plan{MergeableTrunkChanges: []chain.FileID{getFile(changedIndex)}})
		})))
		require.Equal(t, isAccepted, store.applyCommand(large), "after a change of file %d", changedIndex)
	}
}
