package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestReplicaWithAnOlderLFSDirectoryReportsAQuorumOnlyWithItsObjects(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	storePath, olderCopy := filepath.Join(a.DataDirectory, "lfs"), filepath.Join(t.TempDir(), "lfs")
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(storePath)))
	cluster.GetReplica("b").KillAndWaitForGit()
	cluster.Restart("a")
	cluster.WaitForReplicas("c")
	w.pushEdit("only at a and c")
	cluster.GetReplica("c").KillAndWaitForGit()
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(storePath))
	require.NoError(t, os.CopyFS(storePath, os.DirFS(olderCopy)))

	startReplicas(t, cluster, "a", "b")
	cluster.WaitForReplicas("b")
	testcluster.WaitUntil(t, "replica a reports its older directory", func() bool {
		status, body := sendGet(t, a.URL+"/readyz?quorum", "", "")
		require.NotEqual(t, http.StatusOK, status)
		return strings.Contains(body, "older than its log")
	})
	cluster.Restart("c")
	cluster.WaitForReplicas("a")
	// If b copies the object first, a majority has it, and a need not wait for its own copy.
	hasCopy := func(name string) bool { return hasContent(w.getObjectPath(cluster, name, w.content), w.content) }
	require.True(t, hasCopy("c") && (hasCopy("a") || hasCopy("b")), "copies on a majority")
	testcluster.WaitUntil(t, "replica a has its copy", func() bool { return hasCopy("a") })
}

func TestRestoreRefusesADataDirectoryThatHasLostOnlyItsLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a, admin := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), newAdminShell(t, cluster, "a")
	admin.Run("causald", "backup", "backup")
	w.pushEdit("after the backup")
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(a.DataDirectory, "raft")))
	admin.RunExpectingFailure("causald recover", "causald", "restore", "backup", "--config", a.ConfigPath)
	runRecover(t, cluster, "a")
	cluster.Restart("a")
	w.requireIntact("a")
}

func TestKnownIssueTrunkWithALostTipTakesNoPushAfterARecovery(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	bob := w.Clone("bob", "a")
	gitPath, olderCopy := filepath.Join(a.DataDirectory, "git"), filepath.Join(t.TempDir(), "git")
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(gitPath)))
	cluster.Restart("a")
	// This pack is too large to ride in the log.
	lostTip := w.alice.CommitFile("Large.txt", generateText(1<<20))
	w.alice.RunGit("push")
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(gitPath))
	require.NoError(t, os.CopyFS(gitPath, os.DirFS(olderCopy)))
	require.Contains(t, runRecover(t, cluster, "a"), "the tip of refs/heads/main")
	cluster.Restart("a")

	bob.CommitFile("Notes.txt", "after the recovery\n")
	output, err := bob.TryRun("git", "push")
	testcluster.FailIfFixed(t, err == nil, output)
	require.ErrorContains(t, err, "cannot answer until a peer supplies data: object "+lostTip+" is missing")
}
