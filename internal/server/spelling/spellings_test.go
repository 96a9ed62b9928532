package spelling_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

const upperCherokeePath, lowerCherokeePath = "Maps/\u13a1/\u13a0.umap", "Maps/\u13a1/\uab70.umap"

func TestSecondCherokeeSpellingCanBeNeitherLockedNorPushedExceptAsARename(t *testing.T) {
	t.Parallel()
	for existing, other := range map[string]string{upperCherokeePath: lowerCherokeePath, lowerCherokeePath: upperCherokeePath} {
		replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{existing: "\x00map"})
		require.Equal(t, api.CodeKeyClash, api.GetCode(replica.LockOnMain("bob", other)))
		_, err := replica.PushCommit(t.Context(), "bob", refname.DefaultBranch, replica.BuildCommit(base, repotest.ContentsByPath{other: "\x00new"}))
		require.Equal(t, api.CodeKeyClash, api.GetCode(err))

		require.NoError(t, replica.LockOnMain("bob", existing))
		rename := replica.BuildCommit(base, repotest.ContentsByPath{existing: "", other: "\x00map"})
		_, err = replica.PushCommit(t.Context(), "bob", refname.DefaultBranch, rename)
		require.NoError(t, err)
		require.NoError(t, replica.LockOnMain("alice", other))
		require.ErrorContains(t, replica.LockOnMain("bob", existing), "alice holds")
	}
}

func TestOfConcurrentLocksOfTwoCherokeeSpellingsOnlyOneIsGranted(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	replica.BeforePropose.Store(new(func() { assert.NoError(t, replica.LockOnMain("bob", lowerCherokeePath)) }))
	require.ErrorContains(t, replica.LockOnMain("alice", upperCherokeePath), "bob holds")
}
