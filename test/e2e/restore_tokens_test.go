package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRestoreSuspendsTokensUntilAnAdminResumesTheirUsers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{mapPath: "v0"})
	alice, bob, carol := repository.Clone("alice", "c"), repository.Clone("bob", "a"), repository.Clone("carol", "b")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	account, _, err := repository.NewClient("bob", "a").GetUserAccount(t.Context(), "bob")
	require.NoError(t, err)
	revoke := []string{"user", "token", "revoke", "bob", account.Tokens[0].ID}
	admin.Run("causald", "backup", directory)
	admin.Run("causald", revoke...)
	admin.Run("causald", "user", "offboard", "carol")

	restoreCluster(t, cluster, directory)

	for _, clone := range []*testcluster.Shell{alice, bob, carol} {
		clone.RunExpectingFailure("suspended all tokens", "git", "fetch")
		clone.RunExpectingFailure("suspended all tokens", "git", "lfs", "lock", mapPath)
	}
	refusal := admin.RunExpectingFailure("suspended all tokens", "causald", "user", "resume", "admin")
	require.Contains(t, refusal, "causald user bootstrap admin")

	token := admin.Run("causald", "user", "bootstrap", "admin", "--config", cluster.GetReplica("a").ConfigPath)
	admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	require.Contains(t, admin.Run("causald", "user", "token", "list", "bob"), "suspended")
	admin.Run("causald", revoke...)
	admin.RunExpectingFailure(`"newcomer" does not exist`, "causald", "user", "resume", "newcomer", "bob", "\ufeffalice\r")

	alice.RunGit("lfs", "lock", mapPath)
	bob.RunExpectingFailure("Authentication failed", "git", "fetch")
	require.NotContains(t, carol.RunExpectingFailure("suspended all tokens", "git", "fetch"), "bootstrap")
}

func TestSecondRestoreRevivesNoReplacedToken(t *testing.T) {
	t.Parallel()
	checkReplacedTokenStaysInvalid(t, false)
}

func TestSecondRestoreRevivesNoTokenWhoseReplacementWasRevoked(t *testing.T) {
	t.Parallel()
	checkReplacedTokenStaysInvalid(t, true)
}

func checkReplacedTokenStaysInvalid(t *testing.T, revokesReplacement bool) {
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a, admin := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), newAdminShell(t, cluster, "a")
	bob := w.Clone("bob", "a")
	restoreNewBackup := func(directory string) {
		admin.Run("causald", "backup", directory)
		wipeReplicas(t, cluster)
		admin.Run("causald", "restore", directory, "--config", a.ConfigPath)
		cluster.Restart("a")
		token := admin.Run("causald", "user", "bootstrap", "admin", "--config", a.ConfigPath)
		admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	}
	restoreNewBackup("first")
	admin.Run("causald", "user", "token", "create", "bob", "--label", "replacement")
	for line := range strings.Lines(admin.Run("causald", "user", "token", "list", "bob")) {
		if revokesReplacement && strings.Contains(line, "replacement") {
			admin.Run("causald", "user", "token", "revoke", "bob", strings.Fields(line)[0])
		}
	}
	restoreNewBackup("second")
	admin.Run("causald", "user", "resume", "alice", "bob")

	w.alice.RunGit("fetch")
	bob.RunExpectingFailure("Authentication failed", "git", "fetch")
	require.Equal(t, !revokesReplacement, strings.Contains(admin.Run("causald", "user", "token", "list", "bob"), "replacement"))
}
