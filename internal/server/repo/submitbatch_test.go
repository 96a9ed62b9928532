package repo

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// startMovedBranch returns a replica whose branch has newerFileCount more files than the returned commit.
func startMovedBranch(t testing.TB, branch string, newerFileCount int) (*singleReplica, oid.ID) {
	replica := startSingleReplica(t)
	root := replica.buildCommit(oid.Zero, contentsByPath{"a.txt": "a"})
	base := replica.buildCommit(root, contentsByPath{"b.txt": "b"})
	contents := contentsByPath{}
	for index := range newerFileCount {
		contents[fmt.Sprintf("Props/%d/%d.bin", index/200, index)] = fmt.Sprint("\x00prop ", index)
	}
	replica.pushRefs(defaultBranchRef, root, base)
	replica.pushRefs(getBranchRef(branch), replica.buildCommit(base, contents))
	return replica, base
}

func (r *singleReplica) pushRefs(refName string, tips ...oid.ID) {
	for _, tip := range tips {
		_, err := r.pushCommit(r.t.Context(), "alice", refName, tip)
		require.NoError(r.t, err)
	}
}

// buildSubmits returns count children of base that each add an asset. With isAccepted, each is also pushed to a branch of its own.
func (r *singleReplica) buildSubmits(base oid.ID, firstIndex, count int, isAccepted bool) (commits []oid.ID) {
	for index := firstIndex; index < firstIndex+count; index++ {
		commit := r.buildCommit(base, contentsByPath{fmt.Sprintf("Content/Maps/Harbor/Props/%d.bin", index): fmt.Sprint("\x00map ", index)})
		if commits = append(commits, commit); isAccepted {
			r.pushRefs(getBranchRef(fmt.Sprint("topic", index)), commit)
		}
	}
	return commits
}

func (r *singleReplica) submitConcurrently(branch string, commits []oid.ID) {
	var submits sync.WaitGroup
	for _, commit := range commits {
		submits.Go(func() {
			_, err := r.pushCommit(r.t.Context(), "bob", api.SubmitRefPrefix+branch, commit)
			assert.NoError(r.t, err)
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
						replica.proposeDelay = 0
						commits := replica.buildSubmits(base, firstIndex, shape.submitCount, isAccepted)
						replica.proposeDelay = shape.roundTrip
						replica.commandByteCount.Store(0)
						b.StartTimer()
						replica.submitConcurrently(branch, commits)
						byteCount += replica.commandByteCount.Load()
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
	for _, isAccepted := range []bool{false, true} {
		replica, base := startMovedBranch(t, api.DefaultBranch, 1)
		oldTip, commits := replica.getTip(defaultBranchRef), replica.buildSubmits(base, 0, submitCount, isAccepted)
		replica.proposeDelay = 500 * time.Millisecond
		replica.commandCount.Store(0)

		replica.submitConcurrently(api.DefaultBranch, commits)

		require.LessOrEqual(t, replica.commandCount.Load(), int64(submitCount/4))
		git, tip := replica.openMain()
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
