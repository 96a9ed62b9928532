package push_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

func TestPushWithUnlockKeepsALockGrantedAfterItCommitted(t *testing.T) {
	const path = "harbor.bin"
	for _, refName := range []string{refname.DefaultBranch, api.SubmitRefPrefix + "main"} {
		replica := repotest.StartReplica(t)
		_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, replica.BuildCommit(oid.Zero, map[string]string{path: "\x000"}))
		require.NoError(t, err)
		require.NoError(t, replica.LockOnMain("alice", path))
		edit := replica.BuildCommit(replica.GetTip(refname.DefaultBranch), map[string]string{path: "\x001"})
		replica.AfterPropose.Store(new(func() {
			assert.Equal(t, edit, replica.GetTip(refname.DefaultBranch))
			assert.NoError(t, replica.LockOnMain("alice", path))
		}))

		_, err = replica.PushCommit(t.Context(), "alice", refName, edit)

		require.NoError(t, err)
		require.Equal(t, api.CodeHeld, api.GetCode(replica.LockOnMain("bob", path)), refName)
	}
}
