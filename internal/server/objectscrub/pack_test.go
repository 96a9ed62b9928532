package objectscrub_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/testing/objecttest"
)

// packDamage returns a damaged version of a pack that has an entry at entryOffset.
type packDamage func(content []byte, entryOffset int64) []byte

func flipBit(content []byte, offset int64) []byte {
	content[offset] ^= 1
	return content
}

func damageEntry(content []byte, entryOffset int64) []byte { return flipBit(content, entryOffset+20) }

// damageGitObject applies damage to each pack file that has id.
func damageGitObject(r *objectsynctest.Replica, id oid.ID, damage packDamage) {
	t := r.Cluster.T
	paths, _ := filepath.Glob(filepath.Join(r.GetGit().GetDirectory(), "objects", "pack", "*"+pack.DataExtension))
	for _, path := range paths {
		file, err := pack.Open(strings.TrimSuffix(path, pack.DataExtension), pack.NewBaseCache(1<<20))
		require.NoError(t, err)
		if offset, isFound := file.FindOffset(id); isFound {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, renameio.WriteFile(path, damage(content, offset), 0o600))
		}
	}
}

func TestPackThatEveryReplicaHasDamagedElsewhereIsRepaired(t *testing.T) {
	requirePackRepair(t, damageEntry, damageEntry, damageEntry)
}

func TestPackWithADamagedHeaderChecksumOrLengthIsRepaired(t *testing.T) {
	requirePackRepair(t,
		func(content []byte, _ int64) []byte { return flipBit(content, 10) },
		func(content []byte, _ int64) []byte { return flipBit(content, int64(len(content))-3) },
		func(content []byte, _ int64) []byte { return content[:len(content)/2] })
}

// requirePackRepair takes one damage for each replica.
func requirePackRepair(t *testing.T, damages ...packDamage) {
	t.Helper()
	cluster := objectsynctest.StartCluster(t, "xyz")
	commits, tip := make([]oid.ID, len(cluster.Replicas)), oid.Zero
	for index := range commits {
		tip, _ = cluster.A.CreateCommit(tip)
		commits[index] = tip
	}
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Git.EnsureObjects(t.Context(), objecttest.Repository, tip))
		require.NoError(t, replica.GetGit().Flush())
	}
	// The ref comes last, so that no repair runs while a replica still has its pack.
	for index, replica := range cluster.Replicas {
		damageGitObject(replica, commits[index], damages[index])
		_, err := replica.GetGit().Scrub(t.Context())
		require.NoError(t, err)
		require.False(t, replica.GetGit().HasObject(tip), "the pack is in use")
	}
	cluster.A.SetRef(objecttest.MainRef, tip, nil)
	for _, replica := range cluster.Replicas {
		objecttest.WaitUntil(t, "replica "+replica.Name+" passes its check", func() bool {
			report, err := replica.Scrubber.CheckObjects(t.Context(), objecttest.Repository, true)
			return err == nil && len(report.Problems) == 0
		})
		require.Equal(t, tip, replica.GetServedTip(objecttest.MainRef), "tip")
	}
}
