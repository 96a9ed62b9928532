package locks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func TestRegistrationOfStateFormat3CountsOnlyForAHolderOfItsLocks(t *testing.T) {
	const path, otherPath, refName = "harbor.bin", "pier.bin", "refs/heads/fix"
	replica := repotest.StartReplica(t)
	base := replica.BuildCommit(oid.Zero, map[string]string{path: "\x000", otherPath: "\x000"})
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	_, err = replica.Locks.RegisterBranch(t.Context(), repotest.NewRequest("alice"), api.RegisterBranchRequest{Name: "fix", BaseRevision: base.String()})
	require.NoError(t, err)
	_, err = replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), api.LockRequest{Branch: "fix", Paths: []string{otherPath}})
	require.NoError(t, err)
	_, err = replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(repotest.Repository).Registration(refName, "alice").Delete(txn)
		state.RepositoryKeys(repotest.Repository).Branch(refName).Put(txn, state.Branch{Scope: api.DefaultScope, Base: base})
		return nil
	})
	require.NoError(t, err)

	_, err = replica.Locks.Lock(t.Context(), repotest.NewRequest("bob"), api.LockRequest{Branch: "fix", Paths: []string{path}})
	require.Equal(t, api.CodeUnknownBranch, api.GetCode(err))
	_, err = replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), api.LockRequest{Branch: "fix", Paths: []string{path}})
	require.NoError(t, err)
	edit := replica.BuildCommit(base, map[string]string{path: "\x001", otherPath: "\x000"})
	_, err = replica.PushCommit(t.Context(), "alice", refName, edit)
	require.NoError(t, err)

	branch, _, err := replica.Scopes.GetBranch(t.Context(), repotest.NewRequest("bob"), "fix")
	require.NoError(t, err)
	require.Equal(t, api.Branch{Name: "fix", Scope: api.DefaultScope, Tip: edit.String()}, branch)
}
