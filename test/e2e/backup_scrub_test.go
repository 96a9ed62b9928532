package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestBackupReplacesObjectsThatHaveBecomeCorruptInItsDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	for _, pattern := range []string{"lfs/objects/*/*/*", "git/*/objects/pack/*.pack"} {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		require.NotEmpty(t, paths, pattern)
		content := []byte(admin.ReadFile(paths[0]))
		content[len(content)/2] ^= 1
		admin.WriteFile(paths[0], string(content))
	}
	// The first backup is now 40 days old, so every object is due.
	snapshots, _ := filepath.Glob(filepath.Join(directory, "snapshots", "*"))
	oldName := time.Now().UTC().AddDate(0, 0, -40).Format("20060102T150405.000Z") + ".state"
	require.NoError(t, os.Rename(snapshots[0], filepath.Join(directory, "snapshots", oldName)))

	require.Contains(t, admin.Run("causald", "backup", directory), "and 1 LFS objects")
	restoreCluster(t, cluster, directory, "--keep-tokens")
	w.requireIntact("a")
}

func TestRestoreSkipsAndNamesTheLFSObjectsThatTheBackupHasLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	clone := w.Clone("bob", "b")
	clone.RunGit("lfs", "fetch", "--all")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	paths, _ := filepath.Glob(filepath.Join(directory, "lfs/objects/*/*/*"))
	require.Len(t, paths, 2)
	content := []byte(admin.ReadFile(paths[0]))
	content[len(content)/2] ^= 1
	admin.WriteFile(paths[0], string(content))
	require.NoError(t, os.Remove(paths[1]))
	wipeReplicas(t, cluster)

	restore := []string{"restore", "--keep-tokens", "--config", cluster.GetReplica("b").ConfigPath, directory}
	output := admin.RunExpectingFailure("--skip-lost", "causald", restore...)
	output += admin.Run("causald", append(restore, "--skip-lost")...)

	cluster.Restart("a", "b", "c")
	for _, path := range paths {
		require.Equal(t, 2, strings.Count(output, filepath.Base(path)), "both attempts name the object")
		clone.RunGit("lfs", "push", "--object-id", "origin", filepath.Base(path))
	}
	runVerify(t, cluster)
	w.requireIntact("a")
}
