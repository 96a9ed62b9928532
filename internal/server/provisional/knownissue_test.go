package provisional_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueRemovedReplicaAcceptsAProvisionalPushWhileCutOff(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	_, err := repository.NewClient("admin", "a").RemoveMember(t.Context(), "c")
	require.NoError(t, err)
	commit := carol.CommitFile("carol.txt", "carol\n")

	_, err = carol.TryRun("git", "push")

	testcluster.FailIfFixed(t, err != nil, err)
	require.NotEmpty(t, repotest.ListJournalEntries(t, cluster))
	testcluster.FailIfFixed(t, strings.Contains(alice.RunGit("ls-remote", "origin"), commit), "the cluster has the push")
}
