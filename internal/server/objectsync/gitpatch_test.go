package objectsync

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// damageGitObject flips a bit of id's entry in each pack file that has it.
func (r *testReplica) damageGitObject(id oid.ID) {
	t := r.cluster.t
	paths, _ := filepath.Glob(filepath.Join(r.getGit().GetDirectory(), "objects", "pack", "*"+pack.DataExtension))
	for _, path := range paths {
		file, err := pack.Open(strings.TrimSuffix(path, pack.DataExtension), pack.NewBaseCache(1<<20))
		require.NoError(t, err)
		if offset, isFound := file.FindOffset(id); isFound {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[offset+20] ^= 1
			require.NoError(t, renameio.WriteFile(path, content, 0o600))
		}
	}
}

func TestPackThatEveryReplicaHasDamagedElsewhereIsRepaired(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	commits, tip := make([]oid.ID, len(cluster.replicas)), oid.Zero
	for index := range commits {
		tip, _ = cluster.a.createCommit(tip)
		commits[index] = tip
	}
	for _, replica := range cluster.replicas {
		require.NoError(t, replica.EnsureObjects(t.Context(), testRepository, tip))
		require.NoError(t, replica.getGit().Flush())
	}
	// The ref comes last, so that no repair runs while a replica still has its pack.
	for index, replica := range cluster.replicas {
		replica.damageGitObject(commits[index])
		_, err := replica.getGit().Scrub(t.Context())
		require.NoError(t, err)
		require.False(t, replica.getGit().HasObject(tip), "the pack is in use")
	}
	cluster.a.setRef(mainRef, tip, nil)
	for _, replica := range cluster.replicas {
		waitUntil(t, "replica "+replica.name+" passes its check", func() bool {
			report, err := replica.CheckObjects(t.Context(), testRepository, true)
			return err == nil && len(report.Problems) == 0
		})
		require.Equal(t, tip, replica.getServedTip(mainRef), "tip")
	}
}
