package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRecoverRefusesToDropTheLaterLogOfAReplicaWithoutState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 3, ReaderCount: 1})
	w, a, d := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), cluster.GetReplica("d")
	w.requireIntact("d")
	require.NoError(t, d.Stop())
	w.pushEdit("not stored by d")
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Stop())
	}
	require.NoError(t, os.RemoveAll(filepath.Join(a.DataDirectory, "state")))
	startReplicas(t, cluster, "a")
	waitForStatus(t, a.URL+"/readyz", http.StatusServiceUnavailable)
	arguments := getRecoverArguments(cluster, "d", "d="+d.PeerAddress, "--lost", "b,c")
	testcluster.NewShell(t).RunExpectingFailure("wait until a has fetched its state", "causald", arguments...)

	startReplicas(t, cluster, "d")
	waitForLog(t, cluster, "a", "installed the state of a peer")
	runRecover(t, cluster, "a", "a="+a.PeerAddress, "--lost", "b,c")
	cluster.Restart("a")
	w.requireIntact("a")
}
