package repo_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"causal.example/causal/internal/testing/testcluster"
)

func TestReplayAtADistantFollowerCommitsBesideContinuousSubmits(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	carol, observer := repository.Clone("carol", "c"), repository.Clone("bob", "a")
	cutOffReplicaC(cluster)
	cluster.WaitForReplicas("a")
	commit := carol.CommitFile("provisional.txt", "text\n")
	pushProvisionally(t, carol, "main")

	var submitters sync.WaitGroup
	defer submitters.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for cloneIndex := range 4 {
		clone := repository.Clone("alice", "a")
		submitters.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				const submit = `echo $1 > $0 && git add $0 && git commit -qm Edit && git push -q --no-verify origin HEAD:refs/for/main`
				_, _ = clone.TryRun("sh", "-c", submit, fmt.Sprint(cloneIndex, ".txt"), fmt.Sprint(index)) // A failure only lightens the load.
			}
		})
	}
	testcluster.WaitUntil(t, "a submit has landed", func() bool {
		observer.RunGit("fetch")
		return observer.GetRevision("origin/main") != base
	})
	cluster.Heal()
	delayLink(cluster, "a", "c")
	delayLink(cluster, "b", "c")
	waitForCommitOnMain(t, observer, commit)
}
