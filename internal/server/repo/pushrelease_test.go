package repo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

func TestPushWithUnlockKeepsALockGrantedAfterItCommitted(t *testing.T) {
	const path = "harbor.bin"
	for _, refName := range []string{defaultBranchRef, api.SubmitRefPrefix + "main"} {
		replica := startSingleReplica(t)
		_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, replica.buildCommit(oid.Zero, map[string]string{path: "\x000"}))
		require.NoError(t, err)
		require.NoError(t, replica.lockOnMain("alice", path))
		edit := replica.buildCommit(replica.getTip(defaultBranchRef), map[string]string{path: "\x001"})
		replica.afterPropose.Store(new(func() {
			assert.Equal(t, edit, replica.getTip(defaultBranchRef))
			assert.NoError(t, replica.lockOnMain("alice", path))
		}))

		_, err = replica.pushCommit(t.Context(), "alice", refName, edit)

		require.NoError(t, err)
		require.Equal(t, api.CodeHeld, api.GetCode(replica.lockOnMain("bob", path)), refName)
	}
}
