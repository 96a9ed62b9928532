package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

// moveLog stops c, gives it a raft_dir as the manual describes, and returns that directory.
func moveLog(t *testing.T, c *devcluster.Replica) string {
	t.Helper()
	require.NoError(t, c.Stop())
	settings, err := config.Load(c.ConfigPath)
	require.NoError(t, err)
	settings.LogDirectory = filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.Remove(c.ConfigPath))
	require.NoError(t, settings.Save(c.ConfigPath))
	refusal, err := exec.CommandContext(t.Context(), c.Command[0], c.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	_, arguments, hasCommand := strings.Cut(string(refusal), "  mv ")
	require.True(t, hasCommand, "output: %s", refusal)
	testcluster.NewShell(t).Run("sh", "-c", "mv "+arguments)
	return settings.LogDirectory
}

func TestReplicaRecoversWhenOnlyItsLogOrOnlyItsDataIsLostOrOld(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, c := startWorkload(t, cluster, "a"), cluster.GetReplica("c")
	logDirectory := moveLog(t, c)

	// editAndCheck leaves c stopped, with an edit that no earlier copy of its directories has.
	editAndCheck := func(content string) {
		cluster.Restart("c")
		cluster.WaitForReplicas("a", "b")
		w.requireIntact("c")
		w.pushEdit(content)
		w.requireIntact("c")
		c.KillAndWaitForGit()
	}
	editAndCheck("after the move")
	for _, directory := range []string{c.DataDirectory, logDirectory} {
		backup := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
		editAndCheck("after the copy of " + directory)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
		editAndCheck("after the rollback of " + directory)
		require.NoError(t, os.RemoveAll(directory))
		editAndCheck("after the loss of " + directory)
	}
	require.NoDirExists(t, filepath.Join(c.DataDirectory, "raft"))
}

// The copy has the index at which the new log starts, but not the epoch that the recovery has raised.
func TestDataDirectoryFromBeforeARecoveryIsRefusedTheNewLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, c := startWorkload(t, cluster, "a"), cluster.GetReplica("c")
	w.requireIntact("c")
	logDirectory, backup := moveLog(t, c), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.DataDirectory)))
	require.NoError(t, cluster.GetReplica("a").Wipe())
	require.NoError(t, cluster.GetReplica("b").Wipe())
	runRecover(t, cluster, "c")
	startReplicas(t, cluster, "a", "b", "c")
	cluster.WaitForReplicas("a", "b", "c")
	w.requireIntact("a")

	c.KillAndWaitForGit()
	require.NoError(t, os.RemoveAll(c.DataDirectory))
	require.NoError(t, os.CopyFS(c.DataDirectory, os.DirFS(backup)))
	testcluster.NewShell(t).RunExpectingFailure("is a copy from before", "causald", c.Command[1:]...)
	require.NoError(t, os.RemoveAll(logDirectory))
	cluster.Restart("c")
	w.requireIntact("c")
}
