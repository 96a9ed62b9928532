package repo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

const upperCherokeePath, lowerCherokeePath = "Maps/\u13a1/\u13a0.umap", "Maps/\u13a1/\uab70.umap"

// startSeededReplica returns a replica whose main has files, and the tip of main.
func startSeededReplica(t *testing.T, files contentsByPath) (*singleReplica, oid.ID) {
	replica := startSingleReplica(t)
	base := replica.buildCommit(oid.Zero, files)
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
	require.NoError(t, err)
	return replica, base
}

func TestSecondCherokeeSpellingCanBeNeitherLockedNorPushedExceptAsARename(t *testing.T) {
	t.Parallel()
	for existing, other := range map[string]string{upperCherokeePath: lowerCherokeePath, lowerCherokeePath: upperCherokeePath} {
		replica, base := startSeededReplica(t, contentsByPath{existing: "\x00map"})
		require.Equal(t, api.CodeKeyClash, api.GetCode(replica.lockOnMain("bob", other)))
		_, err := replica.pushCommit(t.Context(), "bob", defaultBranchRef, replica.buildCommit(base, contentsByPath{other: "\x00new"}))
		require.Equal(t, api.CodeKeyClash, api.GetCode(err))

		require.NoError(t, replica.lockOnMain("bob", existing))
		rename := replica.buildCommit(base, contentsByPath{existing: "", other: "\x00map"})
		_, err = replica.pushCommit(t.Context(), "bob", defaultBranchRef, rename)
		require.NoError(t, err)
		require.NoError(t, replica.lockOnMain("alice", other))
		require.ErrorContains(t, replica.lockOnMain("bob", existing), "alice holds")
	}
}

func TestOfConcurrentLocksOfTwoCherokeeSpellingsOnlyOneIsGranted(t *testing.T) {
	t.Parallel()
	replica, _ := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.beforePropose.Store(new(func() { assert.NoError(t, replica.lockOnMain("bob", lowerCherokeePath)) }))
	require.ErrorContains(t, replica.lockOnMain("alice", upperCherokeePath), "bob holds")
}
