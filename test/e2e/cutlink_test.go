package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// The simulation asserts the length of the gap, which on real processes depends on the machine.
func TestOfficeKeepsLockingWhileItsLinkToTheLeaderIsCut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	leader := cluster.WaitForLeader("a")
	others := listOtherReplicas(cluster, leader)
	w := startWorkload(t, cluster, others[0])

	cluster.GetLink(leader, others[0]).SetCut(true)
	cluster.GetLink(others[0], leader).SetCut(true)
	cutAt := time.Now()
	for index := range 3 {
		w.alice.RunGit("lfs", "lock", fmt.Sprintf("Maps/New%d.umap", index))
		t.Logf("grant %d came %v after the cut", index, time.Since(cutAt))
	}
	w.pushEdit("during the cut")
	w.requireIntact(leader)
}

// The learner is no voter, so it reaches only one of the two that remain.
func TestVoterRebootedBehindACutLinkVotesAgain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w, rebooted := startWorkload(t, cluster, "b"), cluster.GetReplica("c")
	cluster.WaitForReplicas("a", "b", "c")
	rebooted.KillAndWaitForGit()
	clearRuntimeDirectories(t, cluster, "c")
	cluster.GetLink("a", "c").SetCut(true)
	cluster.GetLink("c", "a").SetCut(true)
	w.pushEdit("during the reboot")
	logOffset := len(rebooted.ReadLog())

	cluster.Restart("c")

	require.Contains(t, rebooted.ReadLog()[logOffset:], "joining the cluster as a learner")
	w.requireIntact("c")
	cluster.GetReplica("a").Kill()
	cluster.WaitForReplicas("b", "c")
	w.pushEdit("with the vote of c")
	w.requireIntact("c")
}
