package e2e_test

import (
	"crypto/rand"
	"fmt"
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

func startReplicas(t *testing.T, cluster *testcluster.Cluster, names ...string) {
	t.Helper()
	for _, name := range names {
		require.NoError(t, cluster.GetReplica(name).Start())
	}
}

func waitForLog(t *testing.T, cluster *testcluster.Cluster, name, text string) {
	t.Helper()
	testcluster.WaitUntil(t, "replica "+name+" logs "+text, func() bool {
		return strings.Contains(cluster.GetReplica(name).ReadLog(), text)
	})
}

func generateText(byteCount int) string {
	var text strings.Builder
	for text.Len() < byteCount {
		fmt.Fprintln(&text, rand.Text())
	}
	return text.String()
}

func getRecoverArguments(cluster *testcluster.Cluster, name string, extra ...string) []string {
	return append([]string{"recover", "--config", cluster.GetReplica(name).ConfigPath}, extra...)
}

// runRecover stops a replica, recovers the cluster from it with its tokens, and returns the command's output.
func runRecover(t *testing.T, cluster *testcluster.Cluster, name string, voters ...string) string {
	t.Helper()
	cluster.GetReplica(name).KillAndWaitForGit()
	arguments := append(getRecoverArguments(cluster, name, "--keep-tokens"), voters...)
	return testcluster.NewShell(t).Run("causald", arguments...)
}

func TestTwoIntactVotersServeAfterTheirFilesWereAdministered(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	require.NoError(t, cluster.GetReplica("c").Wipe())
	b := cluster.GetReplica("b")
	require.NoError(t, b.Stop())
	// The files' change times must be well after the last write.
	time.Sleep(1100 * time.Millisecond)
	const script = `chown -R "$(id -u)" "$1" && chmod -R u+r "$1" && find "$1" -exec touch {} +`
	testcluster.NewShell(t).Run("sh", "-c", script, "sh", b.DataDirectory)
	cluster.Restart("b", "c")
	w.requireIntact("c")
}

func TestRecoverEndsTheWaitOfACopiedLogAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, shell := startWorkload(t, cluster, "a"), testcluster.NewShell(t)
	a, b := cluster.GetReplica("a"), cluster.GetReplica("b")
	a.KillAndWaitForGit()
	cluster.WaitForLeader("b")
	shell.RunExpectingFailure("nothing to recover", "causald", getRecoverArguments(cluster, "a")...)

	// Only b and c store the last edit. Then c loses its disk, and b is moved to another one.
	w.alice = w.Clone("alice", "b")
	w.pushEdit("stored by b and c only")
	changes, _, err := w.NewClient("bob", "b").GetChanges(t.Context(), client.FeedQuery{})
	require.NoError(t, err)
	require.NoError(t, cluster.GetReplica("c").Wipe())
	b.KillAndWaitForGit()
	require.NoError(t, os.Rename(b.DataDirectory, b.DataDirectory+".old"))
	require.NoError(t, os.CopyFS(b.DataDirectory, os.DirFS(b.DataDirectory+".old")))
	startReplicas(t, cluster, "a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		waitForLog(t, cluster, name, "causald recover")
		testcluster.WaitUntil(t, "/readyz of replica "+name+" names causald recover", func() bool {
			_, body := sendGet(t, cluster.GetReplica(name).URL+"/readyz?quorum", "", "")
			return strings.Contains(body, "causald recover")
		})
	}
	status, err := cluster.NewClient("admin", "a", "").GetStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, status.WaitReason, "voter c has lost its log")
	require.Contains(t, newAdminShell(t, cluster, "a").Run("causald", "member", "list"), "voter c has lost its log")

	a.KillAndWaitForGit()
	shell.RunExpectingFailure("replica b has a later log", "causald", getRecoverArguments(cluster, "a")...)
	require.NoError(t, a.Start())
	require.Contains(t, runRecover(t, cluster, "b"), "No Git or LFS object of those entries is missing")
	cluster.Restart("b")
	cluster.WaitForReplicas("a", "c")
	w.requireIntact("c")
	w.pushEdit("after the recovery")
	w.requireIntact("a")
	runVerify(t, cluster)
	require.NotContains(t, newAdminShell(t, cluster, "b").Run("causald", "gc"), "another cluster")
	changes, _, err = w.NewClient("bob", "a").GetChanges(t.Context(), client.FeedQuery{Cursor: changes.Cursor})
	require.NoError(t, err)
	require.True(t, changes.Reset, "a cursor from before the recovery is believed")
}

func TestRecoveredVoterIsNotReadyUntilAnEmptyReplicaJoins(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	a, b := cluster.GetReplica("a"), cluster.GetReplica("b")
	require.NoError(t, a.Stop())
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Wipe())
	}
	startReplicas(t, cluster, "b")
	waitForStatus(t, b.URL+"/healthz", http.StatusOK)

	testcluster.RequireContainsAll(t, runRecover(t, cluster, "a"),
		"Replica b is running, and either has no log", "Replica c did not answer")

	b.Kill()
	startReplicas(t, cluster, "a")
	waitForStatus(t, a.URL+"/readyz", http.StatusOK)
	_, body := sendGet(t, a.URL+"/readyz?quorum", "", "")
	require.Contains(t, body, "cannot reach a majority")
	startReplicas(t, cluster, "b")
	waitForStatus(t, a.URL+"/readyz?quorum", http.StatusOK)
	newAdminShell(t, cluster, "a").Run("causald", "repo", "create", "recovered")
}

func TestOldMajorityStopsWhenItReturnsToARecoveredCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	members, _, err := cluster.NewClient("admin", "a", "").ListMembers(t.Context())
	require.NoError(t, err)
	cluster.GetReplica("a").KillAndWaitForGit()
	cluster.WaitForLeader("b")
	cluster.WaitForReplicas("b", "c")
	w.Clone("carol", "b").RunGit("lfs", "lock", skyPath)
	cluster.GetReplica("b").Kill()
	cluster.GetReplica("c").Kill()

	require.Contains(t, runRecover(t, cluster, "a", "a="+members[0].Address, "--lost", "b,c"), "Replica b did not answer")
	cluster.Restart("a")
	w.requireIntact("a")
	w.Clone("bob", "a").RunGit("lfs", "lock", skyPath)
	requireStopped := func() {
		startReplicas(t, cluster, "b", "c")
		for _, name := range []string{"b", "c"} {
			waitForStatus(t, cluster.GetReplica(name).URL+"/healthz", http.StatusServiceUnavailable)
			waitForLog(t, cluster, name, "has replaced this replica's cluster")
		}
		_, _, err := w.NewClient("carol", "b").ListLocks(t.Context(), client.LockFilter{})
		testcluster.RequireCode(t, err, api.CodeNoQuorum)
		require.ErrorContains(t, err, "Replica b is out of service")
	}
	requireStopped()
	// They remember it without a.
	for _, replica := range cluster.Replicas {
		replica.Kill()
	}
	requireStopped()
}

func TestUnusedRecoveryGivesWayToTheOldMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w, c := startWorkload(t, cluster, "a"), cluster.GetReplica("c")
	w.requireIntact("c")
	cluster.Partition("c")
	c.KillAndWaitForGit()
	cluster.WaitForLeader("a")
	cluster.WaitForReplicas("a", "b")
	w.pushEdit("while c is cut off")

	voter := "c=" + c.PeerAddress
	for _, arguments := range [][]string{{voter}, {voter, "--lost", "a"}} {
		testcluster.NewShell(t).RunExpectingFailure("add --lost a,b", "causald", getRecoverArguments(cluster, "c", arguments...)...)
	}
	runRecover(t, cluster, "c", voter, "--lost", "a,b")
	cluster.Restart("c")
	cluster.Heal()
	waitForLog(t, cluster, "c", "To keep the old cluster")
	waitForStatus(t, c.URL+"/healthz", http.StatusServiceUnavailable)
	w.pushEdit("beside the unused recovery")

	require.NoError(t, c.Wipe())
	cluster.Restart("c")
	w.requireIntact("c")
}

func TestRecoverListsAbsentObjectsAndAClonePutsThemBack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "b")
	// This pack is too large to ride in the log.
	w.alice.CommitFile("Large.txt", generateText(1<<20))
	w.pushEdit("third draft")
	w.requireIntact("a")
	a := cluster.GetReplica("a")
	require.NoError(t, a.Stop())
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Wipe())
	}
	id := client.HashObject([]byte(w.content)).OID
	editFiles(t, a.DataDirectory, "git/*/objects/pack/* lfs/objects/*/*/"+id, os.Remove)

	output := runRecover(t, cluster, "a")
	require.Contains(t, output, "Absent: Git object "+w.revision+", the tip of refs/heads/main")
	require.Contains(t, output, "Absent: LFS object "+id)
	cluster.Restart("a", "b", "c")
	w.alice.RunGit("push", "origin", w.revision+":refs/heads/recovered")
	w.alice.RunGit("lfs", "push", "--object-id", "origin", id)
	w.requireIntact("c")
	w.pushEdit("after the recovery")
	runVerify(t, cluster)
}

func TestStateFromBeforeARecoveryIsNotUsedWithTheNewLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, b := startWorkload(t, cluster, "a"), cluster.GetReplica("b")
	stateDirectory, oldState := filepath.Join(b.DataDirectory, "state"), filepath.Join(t.TempDir(), "state")
	cluster.GetReplica("a").KillAndWaitForGit()
	cluster.WaitForLeader("b")
	cluster.WaitForReplicas("b", "c")
	w.Clone("bob", "b").RunGit("lfs", "lock", skyPath)
	require.NoError(t, b.Stop())
	require.NoError(t, os.CopyFS(oldState, os.DirFS(stateDirectory)))
	require.NoError(t, b.Wipe())
	require.NoError(t, cluster.GetReplica("c").Wipe())
	runRecover(t, cluster, "a")
	cluster.Restart("a", "b", "c")
	w.alice.RunGit("lfs", "lock", skyPath)

	// The log of a begins before the index of the old state, and ends after it.
	a := cluster.GetReplica("a")
	for index := range 10 {
		w.alice.RunGit("lfs", "lock", fmt.Sprintf("Maps/New%d.umap", index))
	}
	require.NoError(t, a.Stop())
	stateDirectory = filepath.Join(a.DataDirectory, "state")
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.CopyFS(stateDirectory, os.DirFS(oldState)))
	cluster.Restart("a")
	w.Clone("carol", "a").RunExpectingFailure("alice", "git", "lfs", "lock", skyPath)
	runVerify(t, cluster)
}

func TestRecoverAsksASeedThatJoinedWhileTheReplicaWasDown(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, a := startWorkload(t, cluster, "b"), cluster.GetReplica("a")
	require.NoError(t, a.Stop())
	cluster.WaitForReplicas("b", "c")
	addReplica(t, cluster, newAdminShell(t, cluster, "b"))
	settings, err := config.Load(a.ConfigPath)
	require.NoError(t, err)
	settings.Peer.Seeds["d"] = cluster.GetReplica("d").PeerAddress
	require.NoError(t, settings.Save(a.ConfigPath))
	w.pushEdit("unknown to a")
	w.requireIntact("d")
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Wipe())
	}
	cluster.WaitForQuorumLoss("d")

	testcluster.NewShell(t).RunExpectingFailure("replica d has a later log", "causald", getRecoverArguments(cluster, "a")...)

	runRecover(t, cluster, "d")
	cluster.Restart("d", "a", "b", "c")
	w.requireIntact("a")
}
