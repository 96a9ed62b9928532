package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestClusterRestartsFromDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "b")
	cluster.Restart("a", "b", "c")
	w.requireIntact("a")

	w.pushEdit("after a crash")
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Stop())
	}
	cluster.Restart("a", "b", "c")
	w.requireIntact("c")
}

func TestSingleReplicaWorksAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	cluster.Restart("a")
	w.requireIntact("a")
	w.alice.RunGit("lfs", "unlock", mapPath)
	w.Clone("bob", "a").RunGit("lfs", "lock", mapPath)

	replica := cluster.GetReplica("a")
	shell := testcluster.NewShell(t)
	shell.RunExpectingFailure("in use by another process", replica.Command[0], replica.Command[1:]...)
	// With no peer to rejoin, an empty disk must not become an empty cluster.
	require.NoError(t, replica.Wipe())
	shell.RunExpectingFailure("restore a backup", replica.Command[0], replica.Command[1:]...)
}

func TestLocksAndPushesSurviveTheLeader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	leader := cluster.WaitForLeader("a")
	survivors := listOtherReplicas(cluster, leader)
	w := startWorkload(t, cluster, leader)

	cluster.GetReplica(leader).Kill()
	cluster.WaitForLeader(survivors[0])
	cluster.WaitForReplicas(survivors...)
	w.requireIntact(survivors[0])
	w.alice.RunGit("remote", "set-url", "origin", w.GetURL(survivors[1]))
	w.pushEdit("after the failover")

	cluster.Restart(leader)
	w.requireIntact(leader)
}

func TestRollingRestartRefusesNoRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	for _, replica := range cluster.Replicas {
		w.alice.RunGit("remote", "set-url", "origin", w.GetURL(listOtherReplicas(cluster, replica.Name)[0]))
		require.NoError(t, replica.Stop())
		w.pushEdit("without " + replica.Name)
		cluster.Restart(replica.Name)
	}
	w.requireIntact("c")
}

func TestCutOffReplicaServesReadsAndRefusesLocksAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "c")
	replica := cluster.GetReplica("c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	w.requireReadable("c").RunExpectingFailure("majority", "git", "lfs", "lock", "Maps/New.umap")
	w.revision = w.alice.CommitFile("README.txt", "edited while cut off\n")
	w.alice.RunGit("push")

	replica.Kill()
	require.NoError(t, replica.Start())
	waitForStatus(t, replica.URL+"/readyz", http.StatusOK)
	waitForStatus(t, replica.URL+"/readyz?quorum", http.StatusServiceUnavailable)
	w.requireReadable("c")

	// The provisional push outlives a corrupt state and log, and is replayed.
	replica.Kill()
	corruptFiles(t, replica.DataDirectory, "state/*", "raft/*")
	cluster.Heal()
	cluster.Restart("c")
	carol := w.Clone("carol", "a")
	testcluster.WaitUntil(t, "the provisional push reaches replica a", func() bool {
		carol.RunGit("fetch")
		return carol.GetRevision("origin/main") == w.revision
	})
}
