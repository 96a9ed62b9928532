package locks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func TestLockInTheReplyOfARetractIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	replica.PushFiles("props", base, repotest.ContentsByPath{"props.bin": "\x00props"})
	request := repotest.NewRequest("alice")
	body := api.LockRequest{Branch: "props", Paths: []string{"props.bin"}}
	_, grant, err := locks.EvaluateLock(request, body, "other", nil, func(evaluate func(*evaluation.Session) error) error {
		return replica.Evaluator.Update(t.Context(), request, state.RoleWrite, evaluate)
	})
	require.NoError(t, err)

	reply, err := replica.Retracts.Retract(t.Context(), request, api.RetractRequest{Branch: "props", Path: "props.bin", DryRun: true})
	require.NoError(t, err)
	require.NotNil(t, reply.Lock)

	_, err = replica.Database.Update(t.Context(), grant.WithdrawLocks)
	require.ErrorIs(t, err, state.ErrAbandoned, "the withdrawal must release no lock")
}
