package submit_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

// startMovedBranch returns a replica whose branch has newerFileCount more files than the returned commit.
func startMovedBranch(t testing.TB, branch string, newerFileCount int) (*repotest.Replica, oid.ID) {
	replica := repotest.StartReplica(t)
	root := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"a.txt": "a"})
	base := replica.BuildCommit(root, repotest.ContentsByPath{"b.txt": "b"})
	contents := repotest.ContentsByPath{}
	for index := range newerFileCount {
		contents[fmt.Sprintf("Props/%d/%d.bin", index/200, index)] = fmt.Sprint("\x00prop ", index)
	}
	replica.PushRefs(refname.DefaultBranch, root, base)
	replica.PushRefs(refname.GetBranchRef(branch), replica.BuildCommit(base, contents))
	return replica, base
}

// buildSubmits returns count children of base that each add an asset. With isAccepted, each is also pushed to a branch of its own.
func buildSubmits(r *repotest.Replica, base oid.ID, firstIndex, count int, isAccepted bool) (commits []oid.ID) {
	for index := firstIndex; index < firstIndex+count; index++ {
		commit := r.BuildCommit(base, repotest.ContentsByPath{fmt.Sprintf("Content/Maps/Harbor/Props/%d.bin", index): fmt.Sprint("\x00map ", index)})
		if commits = append(commits, commit); isAccepted {
			r.PushRefs(refname.GetBranchRef(fmt.Sprint("topic", index)), commit)
		}
	}
	return commits
}

func submitConcurrently(r *repotest.Replica, branch string, commits []oid.ID) {
	var submits sync.WaitGroup
	for _, commit := range commits {
		submits.Go(func() {
			_, err := r.PushCommit(r.T.Context(), "bob", api.SubmitRefPrefix+branch, commit)
			assert.NoError(r.T, err)
		})
	}
	submits.Wait()
}

// BenchmarkSubmit lands submits on a branch that has moved since their base.
func BenchmarkSubmit(b *testing.B) {
	for _, shape := range []struct {
		name                        string
		submitCount, newerFileCount int
		roundTrip                   time.Duration
	}{
		{"32 at once", 32, 1, 80 * time.Millisecond},
		{"32 at once without delay", 32, 1, 0},
		{"40000 newer changes", 1, 40_000, 0},
	} {
		for _, branch := range []string{api.DefaultBranch, "props"} {
			for _, isAccepted := range []bool{false, true} {
				b.Run(fmt.Sprintf("%s/%s/accepted=%t", shape.name, branch, isAccepted), func(b *testing.B) {
					replica, base := startMovedBranch(b, branch, shape.newerFileCount)
					var byteCount int64
					for firstIndex := 0; b.Loop(); firstIndex += shape.submitCount {
						b.StopTimer()
						replica.ProposeDelay = 0
						commits := buildSubmits(replica, base, firstIndex, shape.submitCount, isAccepted)
						replica.ProposeDelay = shape.roundTrip
						replica.CommandByteCount.Store(0)
						b.StartTimer()
						submitConcurrently(replica, branch, commits)
						byteCount += replica.CommandByteCount.Load()
					}
					b.ReportMetric(float64(byteCount)/float64(b.N*shape.submitCount), "log-B/submit")
				})
			}
		}
	}
}

func TestConcurrentSubmitsLandAsMergesInFewCommands(t *testing.T) {
	t.Parallel()
	const submitCount = 32
	branch := refname.BranchID{Repository: repotest.Repository, RefName: refname.DefaultBranch}
	for _, isAccepted := range []bool{false, true} {
		replica, base := startMovedBranch(t, api.DefaultBranch, 1)
		oldTip, commits := replica.GetTip(refname.DefaultBranch), buildSubmits(replica, base, 0, submitCount, isAccepted)
		replica.CommandCount.Store(0)
		// The first submit's command is in flight until all others are queued behind it.
		var others sync.WaitGroup
		replica.BeforePropose.Store(new(func() {
			others.Go(func() { submitConcurrently(replica, api.DefaultBranch, commits[1:]) })
			assert.Eventually(t, func() bool { return replica.Submits.CountQueued(branch) == submitCount-1 }, time.Minute, time.Millisecond)
		}))

		submitConcurrently(replica, api.DefaultBranch, commits[:1])
		others.Wait()

		require.LessOrEqual(t, replica.CommandCount.Load(), int64(2))
		git, tip := replica.OpenMain()
		var secondParents []oid.ID
		for tip != oldTip {
			merge, err := git.ReadCommit(tip)
			require.NoError(t, err)
			require.Len(t, merge.Parents, 2)
			tip, secondParents = merge.Parents[0], append(secondParents, merge.Parents[1])
		}
		require.ElementsMatch(t, commits, secondParents)
	}
}
