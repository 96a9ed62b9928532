package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// A lagging replica evaluates the carry before it has applied the revert, which another replica has acknowledged.
func TestTrailerCarriesARevertThatTheViewOfItsEvaluationLacks(t *testing.T) {
	t.Parallel()
	const original = "\x00v0"
	replica, root := startSeededReplica(t, contentsByPath{"Map.bin": original})
	pushCommit := func(user, branch string, commit oid.ID) {
		_, err := replica.pushCommit(t.Context(), user, "refs/heads/"+branch, commit)
		require.NoError(t, err)
	}
	lockMap := func(user, branch string, base oid.ID) error {
		_, err := replica.Lock(t.Context(), newSingleRequest(user), api.LockRequest{Branch: branch, BaseRevision: base.String(), Paths: []string{"Map.bin"}})
		return err
	}
	pushCommit("alice", "props", root)
	pushCommit("bob", "lighting", root)
	edit := replica.buildCommit(root, contentsByPath{"Map.bin": "\x00v1"})
	require.NoError(t, lockMap("alice", "props", root))
	pushCommit("alice", "props", edit)
	require.NoError(t, lockMap("alice", "props", edit))
	revert := replica.buildCommit(edit, contentsByPath{"Map.bin": original})

	commit, err := replica.client.ReadCommit(replica.buildCommit(root, nil))
	require.NoError(t, err)
	withTrailer := *commit
	withTrailer.Message = "Carry\n\nCausal-Carry: " + revert.String() + "\n"
	carry, err := replica.client.WriteCommit(&withTrailer)
	require.NoError(t, err)
	replica.beforePropose.Store(new(func() { pushCommit("alice", "props", revert) }))
	pushCommit("bob", "lighting", carry)
	require.NoError(t, lockMap("bob", "lighting", carry))
}
