package locks_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// With a fix, the withdrawal releases Hero.png in both cases, because no reply has shown that lock.
func TestKnownIssueReadOfAnotherPathKeepsAnUnreportedLock(t *testing.T) {
	t.Parallel()
	withdrawGrant := func(readsOtherPath bool) error {
		replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"Hero.png": "\x00hero", "Tree.png": "\x00tree"})
		request := repotest.NewRequest("alice")
		body := api.LockRequest{Branch: "main", BaseRevision: base.String(), Paths: []string{"Hero.png"}}
		_, grant, err := locks.EvaluateLock(request, body, "other", nil, func(evaluate func(*evaluation.Session) error) error {
			return replica.Evaluator.Update(t.Context(), request, state.RoleWrite, evaluate)
		})
		require.NoError(t, err)
		if readsOtherPath {
			reply, _, err := replica.Locks.CheckFiles(t.Context(), request, api.CheckRequest{Branch: "main", Paths: []string{"Tree.png"}})
			require.NoError(t, err)
			require.Len(t, reply.Files, 1)
			require.Nil(t, reply.Files[0].Lock)
		}
		_, err = replica.Database.Update(t.Context(), grant.WithdrawLocks)
		return err
	}
	require.NoError(t, withdrawGrant(false))

	err := withdrawGrant(true)

	testcluster.FailIfFixed(t, !errors.Is(err, state.ErrAbandoned), err)
}
