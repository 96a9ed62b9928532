package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestFullDiskStopsOneReplicasWritesAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	leader := cluster.WaitForLeader("a")
	survivors := listOtherReplicas(cluster, leader)
	w := startWorkload(t, cluster, survivors[0])

	// A file size limit fails every write as a full disk does, and needs no privilege.
	replica := cluster.GetReplica(leader)
	require.NoError(t, unix.Prlimit(replica.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	w.pushEdit("while a disk is full")
	waitForStatus(t, replica.URL+"/healthz", http.StatusServiceUnavailable)
	_, err := w.NewClient("bob", leader).LockLFS(t.Context(), client.LFSLockRequest{Path: "Maps/New.umap", Ref: "refs/heads/main"})
	if !client.IsRetryable(err) {
		t.Fatalf("lock at the failed replica = %v, expected status 503", err)
	}
	require.Contains(t, err.Error(), unix.EFBIG.Error())
	w.requireIntact(survivors[1])
	requireShownAsFailed(t, cluster, leader)

	cluster.Restart(leader)
	w.requireIntact(leader)
}

// requireShownAsFailed requires the replica to report itself as failed and its two peers as healthy.
func requireShownAsFailed(t *testing.T, cluster *testcluster.Cluster, name string) {
	_, page := sendGet(t, cluster.GetReplica(name).URL+"/ui/game/replicas", "bob", cluster.Tokens["bob"])
	require.Regexp(t, `<td class="wide"><b>`+name+`</b>[^/]*/td>\s*<td>voter</td>\s*<td>\s*<span [^>]*>failed<`, page)
	require.Equal(t, 2, strings.Count(page, ">healthy<"), page)
	members, _, err := cluster.NewClient("admin", name, "game").ListMembers(t.Context())
	require.NoError(t, err)
	require.Len(t, members, 3)
	for _, member := range members {
		require.Equal(t, member.Name != name, member.IsReachable, "whether %s is reachable", member.Name)
	}
}
