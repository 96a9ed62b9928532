package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

const skyPath = "Maps/Sky.umap"

func TestCopyIntoTheExistingFilesCannotGrantALockTwice(t *testing.T) {
	t.Parallel()
	shell, backup := testcluster.NewShell(t), filepath.Join(t.TempDir(), "raft")
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	cluster.GetReplica("c").KillAndWaitForGit()
	cluster.GetReplica("b").KillAndWaitForGit()
	shell.Run("cp", "-a", filepath.Join(cluster.GetReplica("b").DataDirectory, "raft"), backup)
	savedAt := time.Now()
	// Only a and b store this lock.
	cluster.Restart("b")
	cluster.WaitForReplicas("a")
	w.alice.RunGit("lfs", "lock", skyPath)
	cluster.GetReplica("a").Kill()
	cluster.GetReplica("b").KillAndWaitForGit()
	// File times reveal only a copy that is over a second old.
	time.Sleep(time.Until(savedAt.Add(2 * time.Second)))
	shell.Run("cp", "-a", backup, cluster.GetReplica("b").DataDirectory)
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Start())
	}
	waitForStatus(t, cluster.GetReplica("c").URL+"/readyz", http.StatusOK)
	for _, name := range []string{"b", "c"} {
		_, err := cluster.NewClient("admin", name, "").CreateUser(t.Context(), api.CreateUserRequest{Name: "dave"})
		testcluster.RequireCode(t, err, api.CodeNoQuorum)
	}
	require.Contains(t, cluster.GetReplica("b").ReadLog(), "were modified")

	cluster.Restart("a")
	cluster.WaitForReplicas("b", "c")
	w.Clone("bob", "b").RunExpectingFailure("alice", "git", "lfs", "lock", skyPath)
}

// clearRuntimeDirectories does to stopped replicas what a reboot would.
func clearRuntimeDirectories(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	for _, name := range names {
		settings, err := config.Load(cluster.GetReplica(name).ConfigPath)
		require.NoError(t, err)
		require.DirExists(t, settings.RuntimeDirectory)
		require.NoError(t, os.RemoveAll(settings.RuntimeDirectory))
	}
}

func confirmDisks(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	for _, name := range names {
		cluster.GetReplica(name).KillAndWaitForGit()
		testcluster.NewShell(t).Run("causald", "confirm-disk", "--config", cluster.GetReplica(name).ConfigPath)
	}
}

// rollBackVolumes stops all replicas, and leaves only a with alice's lock of skyPath.
//
// A volume rollback restores inode numbers and change times too. Renaming has the same effect: a replica
// goes on with a copy of its directory, and the original is moved back later.
func rollBackVolumes(t *testing.T, cluster *testcluster.Cluster, w *workload) {
	t.Helper()
	// A copy resumes only once every voter has answered. So c runs on a copy too, and both are rolled back.
	for _, replica := range cluster.Replicas[1:] {
		require.NoError(t, replica.Stop())
	}
	for _, replica := range cluster.Replicas[1:] {
		require.NoError(t, os.Rename(replica.DataDirectory, replica.DataDirectory+".snapshot"))
		require.NoError(t, os.CopyFS(replica.DataDirectory, os.DirFS(replica.DataDirectory+".snapshot")))
	}
	cluster.Restart("b", "c")
	cluster.WaitForReplicas("a")
	w.alice.RunGit("lfs", "lock", skyPath)
	require.NoError(t, cluster.GetReplica("a").Stop())
	for _, replica := range cluster.Replicas[1:] {
		require.NoError(t, replica.Wipe())
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
		require.NoError(t, os.Rename(replica.DataDirectory+".snapshot", replica.DataDirectory))
	}
}

func TestRolledBackVolumesWaitForTheVoterThatRemembers(t *testing.T) {
	t.Parallel()
	for name, isRebooted := range map[string]bool{"volume": false, "whole machine": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			w, b := startWorkload(t, cluster, "a"), cluster.GetReplica("b")
			rollBackVolumes(t, cluster, w)
			expectedReason := "the log of b was rolled back"
			if isRebooted {
				clearRuntimeDirectories(t, cluster, "b", "c")
				expectedReason = "the log of b may be old"
			}
			startReplicas(t, cluster, "b", "c")
			waitForLog(t, cluster, "b", expectedReason)
			_, err := cluster.NewClient("admin", "b", "").CreateUser(t.Context(), api.CreateUserRequest{Name: "dave"})
			testcluster.RequireCode(t, err, api.CodeNoQuorum)
			if !isRebooted {
				b.KillAndWaitForGit()
				testcluster.NewShell(t).RunExpectingFailure("has lost writes", "causald", "confirm-disk", "--config", b.ConfigPath)
				require.NoError(t, b.Start())
			}

			// Two of three disks are old, which is a lost majority.
			runRecover(t, cluster, "a")
			cluster.Restart("a")
			cluster.WaitForReplicas("b", "c")
			w.Clone("bob", "b").RunExpectingFailure("alice", "git", "lfs", "lock", skyPath)
		})
	}
}

func TestConfirmedDisksResumeBesideALostVoter(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, b := startWorkload(t, cluster, "b"), cluster.GetReplica("b")
	cluster.GetReplica("a").KillAndWaitForGit()
	cluster.WaitForLeader("b")
	cluster.WaitForReplicas("b", "c")
	w.pushEdit("stored by b and c only")
	changes, _, err := w.NewClient("bob", "b").GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)

	// a reboots, b is moved to another disk, and c loses its disk.
	require.NoError(t, cluster.GetReplica("c").Wipe())
	b.KillAndWaitForGit()
	clearRuntimeDirectories(t, cluster, "a")
	require.NoError(t, os.Rename(b.DataDirectory, b.DataDirectory+".old"))
	require.NoError(t, os.CopyFS(b.DataDirectory, os.DirFS(b.DataDirectory+".old")))
	startReplicas(t, cluster, "a", "b", "c")
	waitForLog(t, cluster, "a", "causald confirm-disk")
	waitForLog(t, cluster, "b", "causald confirm-disk")
	waitForLog(t, cluster, "c", "voter a waits for every other voter")

	confirmDisks(t, cluster, "a", "b")
	cluster.Restart("a", "b")
	cluster.WaitForReplicas("c")
	w.requireIntact("c")
	changes, _, err = w.NewClient("bob", "a").GetChanges(t.Context(), client.FeedQuery{Cursor: changes.Cursor})
	require.NoError(t, err)
	require.False(t, changes.Reset, "the cluster was replaced")
}

func TestReplicaStopsAnsweringAfterAWronglyConfirmedRollbackHasForkedTheLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	a, b, c := cluster.GetReplica("a"), cluster.GetReplica("b"), cluster.GetReplica("c")
	rollBackVolumes(t, cluster, w)
	clearRuntimeDirectories(t, cluster, "b", "c")
	confirmDisks(t, cluster, "b", "c")
	cluster.Restart("b", "c")
	bob := w.Clone("bob", "b")
	bob.RunGit("lfs", "lock", skyPath)

	require.NoError(t, a.Start())
	testcluster.WaitUntil(t, "replica a reports the fork", func() bool {
		return strings.Contains(a.ReadLog(), "has committed other commands")
	})
	waitForStatus(t, a.URL+"/healthz", http.StatusServiceUnavailable)
	waitForStatus(t, a.URL+"/readyz", http.StatusServiceUnavailable)
	_, _, err := w.NewClient("alice", "a").ListLocks(t.Context(), client.LockFilter{})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	bob.RunGit("lfs", "lock", "Maps/Sea.umap")
	require.NotContains(t, b.ReadLog()+c.ReadLog(), "a peer remembers")

	require.NoError(t, a.Wipe())
	cluster.Restart("a")
	w.alice.RunExpectingFailure("bob", "git", "lfs", "lock", skyPath)
}
