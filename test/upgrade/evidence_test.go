package upgrade_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence"
)

// startWithoutRedirectors starts the newest release's fixture, with no LFS object of a redirector at replicaNames.
func startWithoutRedirectors(t *testing.T, replicaNames ...string) *fixture {
	release := releases[1] // The last one whose moves need the migration.
	shell := extractArchive(t, release)
	for _, name := range replicaNames {
		paths, err := filepath.Glob(shell.GetPath("cluster/" + name + "/lfs/objects/game/*/*"))
		require.NoError(t, err)
		removedCount := 0
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if targetPackage, _ := evidence.ParseRedirector(content); targetPackage != "" {
				require.NoError(t, os.Remove(path))
				removedCount++
			}
		}
		require.Positive(t, removedCount, "redirectors at replica %s", name)
	}
	f := startFixture(t, release, shell)
	f.waitForProvisionalPush()
	return f
}

func TestMigrationFetchesEvidenceFromAnyReplica(t *testing.T) {
	t.Parallel()
	// The leader lacks the objects in at least one of these.
	for _, replicaNames := range [][]string{{"a", "b"}, {"a", "c"}} {
		f := startWithoutRedirectors(t, replicaNames...)
		carol := f.join("carol", "a")
		commitFileOf(carol, "origin/props-moves", "props/Content/Crate.umap")
		carol.RunExpectingFailure("Box.umap", "git", "push")
	}
}

func TestMigrationFinishesWithoutEvidenceThatEveryReplicaLost(t *testing.T) {
	t.Parallel()
	carol := startWithoutRedirectors(t, "a", "b", "c").join("carol", "a")
	commitFileOf(carol, "origin/props-moves", "props/Content/Door.umap")
	carol.RunExpectingFailure("Hatch.umap", "git", "push")
	commitFileOf(carol, "origin/props-moves", "props/Content/Crate.umap")
	carol.RunGit("push", "-o", "land")
}
