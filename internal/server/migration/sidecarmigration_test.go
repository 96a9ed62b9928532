package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/storage/state"
)

// An admin can add a webhook while the migration runs. With only the release, its receiver would take the asset for free.
func TestATransferredLockIsLoggedAsAReleaseAndAGrant(t *testing.T) {
	const keys, ownerPath = state.RepositoryKeys("game"), "Harbor.umap"
	store := evaluationtest.OpenStore(t)
	require.True(t, store.ApplyCommand(store.EvaluateWrites(func(current *evaluation.Session) {
		keys.Settings().Put(current.Txn, state.Repository{Name: string(keys), LogsLocks: true})
	})))
	sidecar := state.File{Path: ownerPath + ".meta", Lock: &state.Lock{ID: "1-a", Holder: "alice"}}
	owner := chain.LockCheck{
		File: chain.FileID{Scope: chain.DefaultScope, Key: filekey.FromPath(ownerPath)}, Record: chain.Record{Path: ownerPath, LinkCount: 1},
	}
	require.True(t, store.ApplyCommand(store.EvaluateWrites(func(current *evaluation.Session) {
		current.GetStatus = func() consensus.Status { return consensus.Status{} }
		transferLock(current, current.GetFileID(chain.FileID{Scope: chain.DefaultScope, Key: filekey.FromPath(sidecar.Path)}), sidecar, owner)
	})))

	var changes []string
	require.NoError(t, store.Read(func(view *state.View) error {
		for _, record := range keys.LockLog().Scan(view, state.LogPosition{}) {
			changes = append(changes, string(record.Action)+" "+record.Path)
		}
		return nil
	}))
	require.Equal(t, []string{"release " + sidecar.Path, "grant " + ownerPath}, changes)
}
