package provisional_test

import (
	"crypto/sha256"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/datadir"
)

func corruptStoredObject(t *testing.T, dataDirectory, content string) {
	t.Helper()
	hash, corruptedCount := sha256.Sum256([]byte(content)), 0
	require.NoError(t, filepath.WalkDir(filepath.Join(dataDirectory, string(datadir.PartLFS)), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != hex.EncodeToString(hash[:]) {
			return err
		}
		corruptedCount++
		if err := os.Chmod(path, 0o600); err != nil {
			return err
		}
		return os.WriteFile(path, []byte("X"+content[1:]), 0o600)
	}))
	require.Equal(t, 1, corruptedCount)
}

func TestReplayRestoresACorruptObjectFromTheJournal(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{".gitattributes": mergeableLFSAttribute, repotest.Script: "base\n"})
	alice := repository.Clone("alice", "a")
	carol := repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	landedContent, divergedContent := strings.Repeat("landed\n", 30_000), strings.Repeat("diverged\n", 30_000)
	carol.CommitFile("landed.csv", landedContent)
	repotest.PushProvisionally(t, carol, "main")
	carol.CommitFile("diverged.csv", divergedContent)
	carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")
	corruptStoredObject(t, cluster.GetReplica("c").DataDirectory, landedContent)
	corruptStoredObject(t, cluster.GetReplica("c").DataDirectory, divergedContent)

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	alice.RunGit("pull")
	require.True(t, alice.ReadFile("landed.csv") == landedContent)
	diverged := repotest.ListDiverged(t, repository, "carol")
	require.Len(t, diverged, 1)
	alice.RunGit("fetch", "origin", diverged[0].Ref)
	alice.RunGit("checkout", "FETCH_HEAD")
	require.True(t, alice.ReadFile("diverged.csv") == divergedContent)
}
