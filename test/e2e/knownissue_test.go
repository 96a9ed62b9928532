package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueRecoveryBesideALiveMajorityGrantsALockTwice(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w, c := startWorkload(t, cluster, "a"), cluster.GetReplica("c")
	w.requireIntact("c")
	cluster.Partition("c")
	runRecover(t, cluster, "c", "c="+c.PeerAddress, "--lost", "a,b")
	cluster.WaitForLeader("a")
	cluster.WaitForReplicas("a", "b")
	cluster.Restart("c")
	w.Clone("carol", "c").RunGit("lfs", "lock", skyPath)

	_, err := w.Clone("bob", "a").TryRun("git", "lfs", "lock", skyPath)

	testcluster.FailIfFixed(t, err != nil, err)
	for replicaName, holder := range map[string]string{"a": "bob", "c": "carol"} {
		locks, _, err := w.NewClient("admin", replicaName).ListLFSLocks(t.Context(), client.LFSLockFilter{Path: skyPath})
		require.NoError(t, err)
		require.Len(t, locks, 1)
		require.Equal(t, holder, locks[0].Owner.Name)
	}
}

// revokeOnlyToken revokes the token of user at replica a.
func revokeOnlyToken(t *testing.T, cluster *testcluster.Cluster, user string) {
	t.Helper()
	account, _, err := cluster.NewClient("admin", "a", "").GetUserAccount(t.Context(), user)
	require.NoError(t, err)
	require.Len(t, account.Tokens, 1)
	newAdminShell(t, cluster, "a").Run("causald", "user", "token", "revoke", user, account.Tokens[0].ID)
}

func TestKnownIssueResumeAfterARestoreRevivesARevokedToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	tip := repository.Seed(map[string]string{mapPath: "v0"})
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	revokeOnlyToken(t, cluster, "bob")
	cluster.NewUserShell("bob").RunExpectingFailure("Authentication failed", "git", "ls-remote", repository.GetURL("a"))
	restoreCluster(t, cluster, directory)
	token := admin.Run("causald", "user", "bootstrap", "admin", "--config", cluster.GetReplica("a").ConfigPath)
	admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	admin.Run("causald", "user", "resume", "bob")

	refs, err := cluster.NewUserShell("bob").TryRun("git", "ls-remote", repository.GetURL("a"))

	testcluster.FailIfFixed(t, err != nil, err)
	require.Contains(t, refs, tip)
}

func TestKnownIssueCutOffReplicaServesReadsToARevokedToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	repository := cluster.NewRepository()
	tip := repository.Seed(map[string]string{mapPath: "v0"})
	bob := repository.Clone("bob", "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a", "b")
	revokeOnlyToken(t, cluster, "bob")
	cluster.NewUserShell("bob").RunExpectingFailure("Authentication failed", "git", "ls-remote", repository.GetURL("a"))

	refs, err := bob.TryRun("git", "ls-remote")

	testcluster.FailIfFixed(t, err != nil, err)
	require.Contains(t, refs, tip)
}
