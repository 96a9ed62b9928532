package push_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
)

// A lagging replica evaluates the carry before it has applied the revert, which another replica has acknowledged.
func TestTrailerCarriesARevertThatTheViewOfItsEvaluationLacks(t *testing.T) {
	t.Parallel()
	const original = "\x00v0"
	replica, root := repotest.StartSeededReplica(t, repotest.ContentsByPath{"Map.bin": original})
	pushCommit := func(user, branch string, commit oid.ID) {
		_, err := replica.PushCommit(t.Context(), user, "refs/heads/"+branch, commit)
		require.NoError(t, err)
	}
	lockMap := func(user, branch string, base oid.ID) error {
		_, err := replica.Locks.Lock(t.Context(), repotest.NewRequest(user), api.LockRequest{Branch: branch, BaseRevision: base.String(), Paths: []string{"Map.bin"}})
		return err
	}
	pushCommit("alice", "props", root)
	pushCommit("bob", "lighting", root)
	edit := replica.BuildCommit(root, repotest.ContentsByPath{"Map.bin": "\x00v1"})
	require.NoError(t, lockMap("alice", "props", root))
	pushCommit("alice", "props", edit)
	require.NoError(t, lockMap("alice", "props", edit))
	revert := replica.BuildCommit(edit, repotest.ContentsByPath{"Map.bin": original})

	commit, err := replica.Client.ReadCommit(replica.BuildCommit(root, nil))
	require.NoError(t, err)
	withTrailer := *commit
	withTrailer.Message = "Carry\n\nCausal-Carry: " + revert.String() + "\n"
	carry, err := replica.Client.WriteCommit(&withTrailer)
	require.NoError(t, err)
	replica.BeforePropose.Store(new(func() { pushCommit("alice", "props", revert) }))
	pushCommit("bob", "lighting", carry)
	require.NoError(t, lockMap("bob", "lighting", carry))
}
