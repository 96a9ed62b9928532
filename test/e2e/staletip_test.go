package e2e_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestReplicaAtItsReserveMarksTheTipOfAnUnreplayedPushAsStale(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	sizePath := restartOnSmallDisk(t, cluster, "c")
	cluster.WaitForReplicas("a", "b", "c")
	w := startWorkload(t, cluster, "a")
	bob, carol := w.Clone("bob", "c"), w.Clone("carol", "c")
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a", "b")
	bob.CommitFile("First.txt", "provisional")
	require.Contains(t, bob.RunGit("push"), "provisional")
	setFreeBytes(t, sizePath, 30<<20)
	w.alice.CommitFile("Table.txt", generateText(4<<20))
	w.pushEdit("while c is full")
	cluster.Heal()
	waitForFailedGitRepair(t, cluster)
	testcluster.WaitUntil(t, "the replay has failed", func() bool {
		return strings.Contains(cluster.GetReplica("c").ReadLog(), "the replay of a provisional push failed")
	})

	output := carol.RunGit("pull")

	require.Contains(t, output, "these branches are stale and may lack other offices' pushes: main")
	require.Equal(t, "provisional", carol.ReadFile("First.txt"))
	setFreeBytes(t, sizePath, 120<<20)
	testcluster.WaitUntil(t, "carol has the edit", func() bool {
		waitUntilGitSucceeds(t, carol, "pull", "--no-rebase", "--no-edit")
		return carol.ReadFile(mapPath) == w.content
	})
}
