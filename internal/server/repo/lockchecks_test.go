package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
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
			replica := startSingleReplica(t)
			base := replica.buildCommit(oid.Zero, contentsByPath{"harbor.bin": "\x00harbor", "a.txt": "a"})
			_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, base)
			require.NoError(t, err)
			request := api.LockRequest{Paths: paths, SkipMergeable: true}
			granted, err := replica.Lock(t.Context(), newSingleRequest("alice"), request)
			require.NoError(t, err)
			require.Len(t, granted.Locks, 1)
			require.Equal(t, "harbor.bin", granted.Locks[0].Path)
		})
	}
}
