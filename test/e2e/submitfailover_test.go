package e2e_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

func TestLargeSubmitSurvivesTheLeaderDuringItsTransfer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	w := startWorkload(t, cluster, "a")
	text := generateText(6 << 20)
	w.revision = w.alice.CommitFile("Large.txt", text)
	leader := cluster.WaitForLeader("a")
	followers := listOtherReplicas(cluster, leader)
	link := cluster.GetLink(followers[0], leader)
	link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = 1 << 20 })
	initialByteCount := link.GetSentBytes()
	var submit errgroup.Group
	var isFinished atomic.Bool
	submit.Go(func() error {
		defer isFinished.Store(true)
		_, err := w.alice.TryRun("git", "push", w.GetURL(followers[0]), "HEAD:refs/for/main")
		return err
	})
	testcluster.WaitUntil(t, "the pack is on its way", func() bool {
		return link.GetSentBytes() > initialByteCount+512<<10 || isFinished.Load()
	})
	cluster.GetReplica(leader).Kill()
	require.NoError(t, submit.Wait())
	bob := w.Clone("bob", followers[1])
	testcluster.WaitUntil(t, "the other office has the submit", func() bool {
		_, err := bob.TryRun("git", "pull")
		return err == nil && bob.GetRevision("HEAD") == w.revision
	})
	require.Equal(t, text, bob.ReadFile("Large.txt"))
}
