package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

// recoverWithProvisionalPush cuts c off, lets it accept a provisional push from the returned clone, and recovers it by mistake.
func recoverWithProvisionalPush(t *testing.T, cluster *testcluster.Cluster, w *workload) *testcluster.Shell {
	t.Helper()
	w.requireIntact("c")
	carol := w.Clone("carol", "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	carol.CommitFile("first.txt", "provisional\n")
	require.Contains(t, carol.RunGit("push"), "stored in this office only")
	cluster.WaitForLeader("a")
	cluster.WaitForReplicas("a", "b")
	w.pushEdit("while c is cut off")
	runRecover(t, cluster, "c", "c="+cluster.GetReplica("c").PeerAddress, "--lost", "a,b")
	cluster.Restart("c")
	// A fetch waits for a replay that can run.
	require.Equal(t, "provisional\n", w.Clone("bob", "c").ReadFile("first.txt"))
	return carol
}

func TestProvisionalPushDoesNotCompleteARecovery(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "a")
	recoverWithProvisionalPush(t, cluster, w)
	cluster.Heal()
	waitForLog(t, cluster, "c", "To keep the old cluster")
	w.requireIntact("a")
}

func TestPushCompletesARecoveryAndFollowsTheProvisionalPush(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "a")
	carol := recoverWithProvisionalPush(t, cluster, w)
	tip := carol.CommitFile("second.txt", "committed\n")
	require.NotContains(t, carol.RunGit("push"), "stored in this office only")
	require.Equal(t, tip, w.Clone("bob", "c").GetRevision("HEAD"))
}

func TestProvisionalPushOfASuspendedTokenWaitsForItsResumptionOrRevocation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	repository, c := cluster.NewRepository(), cluster.GetReplica("c")
	base := repository.Seed(map[string]string{mapPath: "v0"})
	bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	carol.CommitFile("carol.txt", "provisional\n")
	require.Contains(t, carol.RunGit("push"), "stored in this office only")
	bob.CommitFile("bob.txt", "provisional\n")
	require.Contains(t, bob.RunGit("push", "origin", "HEAD:refs/heads/side"), "stored in this office only")
	c.KillAndWaitForGit()
	admin := newAdminShell(t, cluster, "c")
	admin.Run("causald", getRecoverArguments(cluster, "c", "c="+c.PeerAddress, "--lost", "a,b")...)
	startReplicas(t, cluster, "c")
	waitForStatus(t, c.URL+"/readyz", http.StatusOK)
	token := admin.Run("causald", "user", "bootstrap", "admin", "--config", c.ConfigPath)
	admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	admin.Run("causald", "user", "resume", "alice")
	alice := repository.Clone("alice", "c")
	alice.CommitFile("alice.txt", "committed\n")

	alice.RunExpectingFailure("causald user resume carol", "git", "push")

	admin.Run("causald", "user", "resume", "bob")
	admin.Run("causald", "user", "offboard", "carol")
	bob.CommitFile("bob.txt", "committed\n")
	testcluster.WaitUntil(t, "bob's push is replayed, so side takes a push", func() bool {
		_, err := bob.TryRun("git", "push", "origin", "HEAD:side")
		return err == nil
	})
	testcluster.WaitUntil(t, "carol's push has diverged", func() bool {
		refs, _, _ := repository.NewClient("alice", "c").ListDiverged(t.Context(), "carol")
		return len(refs) == 1 && strings.Contains(alice.RunGit("ls-remote", "origin", "main"), base)
	})
	// Alice has cloned the provisional tip.
	alice.RunExpectingFailure("carol pushed provisionally without valid access", "git", "push")
	alice.Run("sh", "-c", "git fetch origin main && git rebase --onto origin/main HEAD~1 && git push")
	require.NoFileExists(t, alice.GetPath("carol.txt"))
}
