package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

func TestRegistrationOfStateFormat3StillTakesLocksAndCanBePushed(t *testing.T) {
	const path, refName = "harbor.bin", "refs/heads/fix"
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, map[string]string{path: "\x000"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	_, err = replica.database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(singleRepository).Branch(refName).Put(txn, state.Branch{Scope: api.DefaultScope, Base: base})
		return nil
	})
	require.NoError(t, err)

	_, err = replica.Lock(t.Context(), newSingleRequest("alice"), api.LockRequest{Branch: "fix", Paths: []string{path}})
	require.NoError(t, err)
	edit := replica.buildCommit(base, map[string]string{path: "\x001"})
	_, err = replica.pushCommit(t.Context(), "alice", refName, edit)
	require.NoError(t, err)

	branch, _, err := replica.GetBranch(t.Context(), newSingleRequest("bob"), "fix")
	require.NoError(t, err)
	require.Equal(t, api.Branch{Name: "fix", Scope: api.DefaultScope, Tip: edit.String()}, branch)
}
