package branchpause_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

func TestPlainPushWaitsForThePauseOfItsBranch(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	resume := replica.PauseMain()
	defer resume()
	tip := replica.PushFiles("side", base, repotest.ContentsByPath{"b.txt": "b"})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := replica.PushCommit(ctx, "alice", refname.DefaultBranch, tip)
	require.Error(t, err)
	require.Equal(t, base, replica.GetTip(refname.DefaultBranch))
	resume()
	_, err = replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, tip)
	require.NoError(t, err)
}
