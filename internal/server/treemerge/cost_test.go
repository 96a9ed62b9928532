package treemerge_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/treemerge"
)

// The sequencer of a trunk counts the changes of each landing, while every other submit waits.
func TestCountingAMergeOfTheTrunkCostsOnlyTheBranchsChanges(t *testing.T) {
	const fileCount = 5000
	replica := repotest.StartReplica(t)
	trunkFiles := repotest.ContentsByPath{}
	for index := range fileCount {
		trunkFiles[fmt.Sprintf("Source/%d/%d.txt", index%10, index)] = "trunk"
	}
	root := replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"README": "root"})
	trunk, own := replica.BuildCommit(root, trunkFiles), replica.BuildCommit(root, repotest.ContentsByPath{"Source/own.txt": "own"})
	merge := must(replica.Client.ReadCommit(replica.BuildCommit(trunk, repotest.ContentsByPath{"Source/own.txt": "own"})))
	mergeID := must(replica.Client.WriteCommit(&object.Commit{Tree: merge.Tree, Parents: []oid.ID{own, trunk}, Author: merge.Author, Committer: merge.Author}))

	allocationCount := testing.AllocsPerRun(1, func() {
		counts := must(treemerge.CountChanges(t.Context(), replica.Client.Reader, []oid.ID{own, mergeID}))
		require.Equal(t, treemerge.ChangeCounts{"Source/own.txt": 1}, counts)
	})
	require.Less(t, allocationCount, float64(fileCount/2))
}
