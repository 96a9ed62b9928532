package locks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

// A request that needs no current view has the same result as one that does.
func TestSkipMergeableLeavesOutAnAbsentPathInEveryView(t *testing.T) {
	t.Parallel()
	for name, paths := range map[string][]string{
		"first view":   {"harbor.bin", "new.txt"},
		"current view": {"harbor.bin", "new.txt", "a.txt"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := repotest.StartReplica(t)
			base := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"harbor.bin": "\x00harbor", "a.txt": "a"})
			_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
			require.NoError(t, err)
			request := api.LockRequest{Paths: paths, SkipMergeable: true}
			granted, err := replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), request)
			require.NoError(t, err)
			require.Len(t, granted.Locks, 1)
			require.Equal(t, "harbor.bin", granted.Locks[0].Path)
		})
	}
}
