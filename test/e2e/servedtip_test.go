package e2e_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

func TestCutOffReplicaServesWhatItHasAcknowledgedAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "a")
	follower := listOtherReplicas(cluster, cluster.WaitForLeader("a"))[0]
	bob := w.Clone("bob", follower)
	for _, peer := range listOtherReplicas(cluster, follower) {
		cluster.GetLink(peer, follower).Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = 256 << 10 })
	}
	commit := bob.CommitFile("Table.txt", generateText(4<<20))
	bob.RunGit("push", "origin", "HEAD:refs/for/main")

	cluster.Partition(follower)
	cluster.WaitForQuorumLoss(follower)

	listing, _ := w.listRefs(cluster, follower)
	require.Contains(t, listing, commit)
	require.NoError(t, cluster.GetReplica(follower).Stop())
	require.NoError(t, cluster.GetReplica(follower).Start())
	waitUntilGitSucceeds(t, bob, "ls-remote")
	listing, _ = w.listRefs(cluster, follower)
	require.Contains(t, listing, commit)
}

func TestFullReplicaRefusesAnOlderTipThanAPeerHasServedForIt(t *testing.T) {
	t.Parallel()
	f := startFullReplica(t)
	f.pushLargeCommit()
	tip := f.alice.GetRevision("HEAD")
	require.Contains(t, f.bob.RunGit("ls-remote"), tip, "the first fetch finds the disk full")

	f.cluster.Partition("c")
	f.cluster.WaitForQuorumLoss("c")

	const refusal = "older than one that it has served"
	f.bob.RunExpectingFailure(refusal, "git", "fetch")
	require.NoError(t, f.cluster.GetReplica("c").Stop())
	require.NoError(t, f.cluster.GetReplica("c").Start())
	testcluster.WaitUntil(t, "the restarted replica refuses the fetch", func() bool {
		output, err := f.bob.TryRun("git", "fetch")
		require.Error(t, err, output)
		return strings.Contains(output, refusal)
	})
	setFreeBytes(t, f.sizePath, 120<<20)
	f.cluster.Heal()
	waitUntilGitSucceeds(t, f.bob, "fetch")
	require.Equal(t, tip, f.bob.GetRevision("origin/main"))
}
