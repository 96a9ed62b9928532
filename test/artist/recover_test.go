package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestCloneResendsWhatTheSurvivorOfALostMajorityLacks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	studio, a := seedStudio(t, cluster), cluster.GetReplica("a")
	alice := studio.joinWithClone("alice", "b")
	alice.edit(harbor, "harbor v1")
	studio.joinWithClone("bob", "a").expectFile(harbor, "harbor v1")
	a.KillAndWaitForGit()
	cluster.WaitForLeader("b")
	alice.edit(harbor, "harbor v2")
	for _, name := range []string{"b", "c"} {
		require.NoError(t, cluster.GetReplica(name).Wipe())
	}

	admin := testcluster.NewShell(t)
	require.Contains(t, admin.Run("causald", "recover", "--config", a.ConfigPath), "causald user resume")
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Start())
	}
	const bootstrap = `causald user bootstrap admin --config "$1" 2>/dev/null`
	token := strings.TrimSpace(admin.Run("sh", "-c", bootstrap, "sh", a.ConfigPath))
	admin.Environment = append(admin.Environment, "CAUSAL_SERVER="+a.URL, "CAUSAL_TOKEN="+token)
	cluster.WaitForReplicas("a", "b", "c")
	alice.RunExpectingFailure("suspended", "git", "fetch")
	admin.Run("causald", "user", "resume", "alice", "carol")

	status := alice.runCausal("status")
	require.Contains(t, status, resendAdvice)
	alice.runCure(status)
	studio.joinWithClone("carol", "c").expectFile(harbor, "harbor v2")
}
