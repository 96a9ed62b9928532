package e2e_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
	"causal.example/causal/internal/testing/testcluster"
)

// addReplica adds the next replica through "causald member add", and starts it.
func addReplica(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Shell, flags ...string) {
	t.Helper()
	replica, err := cluster.ConfigureReplica()
	require.NoError(t, err)
	listenAddress := replica.URL[len("http://"):]
	admin.Run("causald", append([]string{"member", "add", cluster.GetConfigDirectory(), replica.Name + "=" + replica.PeerAddress, "--listen", listenAddress}, flags...)...)
	cluster.Restart(replica.Name)
}

// requestAdminToken calls the peer port of target with the peer key of caller.
func requestAdminToken(t *testing.T, caller, target *devcluster.Replica) error {
	t.Helper()
	settings, err := config.Load(caller.ConfigPath)
	require.NoError(t, err)
	settings.Name, settings.Peer.Listen = target.Name, target.PeerAddress
	_, err = provision.RequestAdminToken(t.Context(), settings, "root")
	return err
}

func TestClusterGrowsFromOneVoterAndOutlivesIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	admin := newAdminShell(t, cluster, "a")
	admin.RunExpectingFailure("causald: ", "causald", "member", "remove", "a")
	addReplica(t, cluster, admin)
	addReplica(t, cluster, admin)
	if list := admin.Run("causald", "member", "list"); len(regexp.MustCompile(`voter +(leader|follower)`).FindAllString(list, -1)) != 3 {
		t.Fatalf("expected three active voters in:\n%s", list)
	}

	require.NoError(t, requestAdminToken(t, cluster.GetReplica("a"), cluster.GetReplica("b")))
	newAdminShell(t, cluster, "b").Run("causald", "member", "remove", "a")
	testcluster.WaitUntil(t, "replica b to refuse the key of a", func() bool {
		return strings.Contains(fmt.Sprint(requestAdminToken(t, cluster.GetReplica("a"), cluster.GetReplica("b"))), "not in the member table")
	})
	waitForStatus(t, cluster.GetReplica("a").URL+"/healthz", http.StatusServiceUnavailable)
	cluster.GetReplica("a").Kill()
	cluster.WaitForLeader("c")
	w.requireIntact("c")
}

func TestReadReplicaTakesAnyRequestAndDoesNotVote(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	addReplica(t, cluster, newAdminShell(t, cluster, "b"), "--read-replica")
	w := startWorkload(t, cluster, "d")
	cluster.GetReplica("d").Kill()
	w.requireIntact("c")
	cluster.Restart("d")
	w.requireIntact("d")

	cluster.GetReplica("b").Kill()
	cluster.GetReplica("c").Kill()
	cluster.WaitForQuorumLoss("d")
	w.requireReadable("d").RunExpectingFailure("majority", "git", "lfs", "lock", "Maps/New.umap")
}

func TestFiveVotersSurviveTwoFailures(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 5})
	w := startWorkload(t, cluster, "a")
	cluster.GetReplica("a").Kill()
	cluster.GetReplica("b").Kill()
	cluster.WaitForLeader("e")
	cluster.WaitForReplicas("c", "d", "e")
	w.requireIntact("e")
}
