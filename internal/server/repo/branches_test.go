package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

func TestRegistrationOfStateFormat3CountsOnlyForAHolderOfItsLocks(t *testing.T) {
	const path, otherPath, refName = "harbor.bin", "pier.bin", "refs/heads/fix"
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, map[string]string{path: "\x000", otherPath: "\x000"})
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	_, err = replica.RegisterBranch(t.Context(), newSingleRequest("alice"), api.RegisterBranchRequest{Name: "fix", BaseRevision: base.String()})
	require.NoError(t, err)
	_, err = replica.Lock(t.Context(), newSingleRequest("alice"), api.LockRequest{Branch: "fix", Paths: []string{otherPath}})
	require.NoError(t, err)
	_, err = replica.database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(singleRepository).Registration(refName, "alice").Delete(txn)
		state.RepositoryKeys(singleRepository).Branch(refName).Put(txn, state.Branch{Scope: api.DefaultScope, Base: base})
		return nil
	})
	require.NoError(t, err)

	_, err = replica.Lock(t.Context(), newSingleRequest("bob"), api.LockRequest{Branch: "fix", Paths: []string{path}})
	require.Equal(t, api.CodeUnknownBranch, api.GetCode(err))
	_, err = replica.Lock(t.Context(), newSingleRequest("alice"), api.LockRequest{Branch: "fix", Paths: []string{path}})
	require.NoError(t, err)
	edit := replica.buildCommit(base, map[string]string{path: "\x001", otherPath: "\x000"})
	_, err = replica.pushCommit(t.Context(), "alice", refName, edit)
	require.NoError(t, err)

	branch, _, err := replica.GetBranch(t.Context(), newSingleRequest("bob"), "fix")
	require.NoError(t, err)
	require.Equal(t, api.Branch{Name: "fix", Scope: api.DefaultScope, Tip: edit.String()}, branch)
}
