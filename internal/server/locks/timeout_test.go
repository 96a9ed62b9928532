package locks_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func TestLockThatKeepsConflictingIsRefusedAfterItsTimeout(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.bin": "\x00a"})
	const maxConflictCount = 200
	replica.Locks.Timeout = 100 * time.Millisecond
	conflictCount := 0
	var causeConflict func()
	causeConflict = func() {
		time.Sleep(replica.Locks.Timeout)
		_, err := replica.Database.Update(t.Context(), func(txn *state.Txn) error {
			state.RepositoryKeys(repotest.Repository).RetractEpoch(api.DefaultScope).Put(txn, state.Marker{})
			return nil
		})
		if conflictCount++; err == nil && conflictCount < maxConflictCount {
			replica.BeforePropose.Store(&causeConflict)
		}
	}
	replica.BeforePropose.Store(&causeConflict)
	body := api.LockRequest{Branch: "main", Paths: []string{"a.bin"}}
	_, err := replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), body)
	replica.BeforePropose.Store(nil)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err))
	require.ErrorContains(t, err, "Nothing was locked. Retry after 1 s.")
	replica.Locks.Timeout = time.Hour
	_, err = replica.Locks.Lock(t.Context(), repotest.NewRequest("bob"), body)
	require.NoError(t, err)
}

func TestCheckOfPathsEndsWithItsRequest(t *testing.T) {
	t.Parallel()
	replica, _ := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	replica.OpenMain()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := replica.Evaluator.ReadWithNeeds(ctx, repotest.NewRequest("alice"), func(current *evaluation.Session) error {
		origin, err := locks.OpenWorkingCopy(current, "main", "")
		require.NoError(t, err)
		_, err = locks.CheckFile(origin, "first.bin")
		require.NoError(t, err)
		cancel()
		_, err = locks.CheckFile(origin, "second.bin")
		return err
	})
	require.ErrorIs(t, err, context.Canceled)
}
