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

// A volume rollback restores inode numbers and change times too. The test gets the same effect by renaming: b
// goes on with a copy of its directory, and the original is moved back later.
func TestReplicaStopsAnsweringAfterAVolumeRollbackHasForkedTheLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	a, b, c := cluster.GetReplica("a"), cluster.GetReplica("b"), cluster.GetReplica("c")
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
	require.NoError(t, a.Stop())
	for _, replica := range cluster.Replicas[1:] {
		require.NoError(t, replica.Wipe())
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
		require.NoError(t, os.Rename(replica.DataDirectory+".snapshot", replica.DataDirectory))
	}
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
