package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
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

// The catch-up of a learner starts with a read barrier, which needs direct links to a majority of the voters.
func TestKnownIssueVoterRebootedBehindACutLinkIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w, rebooted := startWorkload(t, cluster, "b"), cluster.GetReplica("c")
	setLinkCut := func(isCut bool) {
		cluster.GetLink("a", "c").SetCut(isCut)
		cluster.GetLink("c", "a").SetCut(isCut)
	}
	rebooted.KillAndWaitForGit()
	clearRuntimeDirectories(t, cluster, "c")
	setLinkCut(true)
	logOffset := len(rebooted.ReadLog())

	require.NoError(t, rebooted.Start())

	var status int
	testcluster.WaitUntil(t, "replica c is ready or logs a failed catch-up", func() bool {
		hasFailed := strings.Contains(rebooted.ReadLog()[logOffset:], "catching up failed")
		status, _ = sendGet(t, rebooted.URL+"/readyz?quorum", "", "")
		return hasFailed || status == http.StatusOK
	})
	testcluster.FailIfFixed(t, status == http.StatusOK, rebooted.ReadLog()[logOffset:])
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, rebooted.ReadLog()[logOffset:], "joining the cluster as a learner")

	setLinkCut(false)
	cluster.WaitForReplicas("c")
	w.requireIntact("c")
}
