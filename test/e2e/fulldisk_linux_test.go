package e2e_test

import (
	"net/http"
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

	cluster.Restart(leader)
	w.requireIntact(leader)
}
