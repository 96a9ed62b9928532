package chain_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// addRandomDraft adds a commit on one or two of commits to the history of d, and describes it.
func addRandomDraft(t *testing.T, d *memoryDriver, random *rand.Rand, commits []oid.ID) plans.Draft {
	t.Helper()
	draft := plans.Draft{Commit: chain.Commit{Parents: []oid.ID{commits[len(commits)-1]}}}
	if other := commits[random.IntN(len(commits))]; random.IntN(3) == 0 && other != draft.Parents[0] {
		draft.Parents = append(draft.Parents, other)
	}
	var changes []scenario.Change
	for range random.IntN(3) {
		contents := []string{"v0", "v1", "v2", "x", scenario.Absent}
		path := []string{"f", "g", "h"}[random.IntN(3)]
		changes = append(changes, scenario.Change{Path: path, Content: contents[random.IntN(len(contents))]})
	}
	draft.ID = d.history.addCommit(draft.Commit, d.getTree(draft.Parents[random.IntN(len(draft.Parents))]), changes...)
	draft.BaseParent = random.IntN(len(draft.Parents))
	require.NoError(t, d.history.Diff(draft.Parents[draft.BaseParent], draft.ID, func(change chain.Change) error {
		draft.Changes = append(draft.Changes, chain.Entry{Path: change.Path, Blob: change.NewBlob})
		return nil
	}))
	return draft
}

func listRefusedPaths(violations []chain.Violation) (paths []string) {
	for _, violation := range violations {
		paths = append(paths, violation.Path)
	}
	return paths
}

func TestPreviewRefusesExactlyWhatThePushRefuses(t *testing.T) {
	const seedCount = 2000
	d := runScript(t, `start
		fork A
		edit alice A f v1
		lock alice A f
		commit A f=- g=v1
		push alice A
		unlock alice A f
		lock bob A g
		lock bob main h`)
	refusedCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		commits := []oid.ID{d.resolve("A"), d.resolve("A~1"), d.resolve("main")}
		query := plans.PreviewQuery{
			Unpushed: plans.Unpushed{Scope: chain.DefaultScope, Branch: "main", User: "bob", OldTip: d.resolve("main")},
		}
		for range 1 + random.IntN(5) {
			draft := addRandomDraft(t, d, random, commits)
			query.Drafts, commits = append(query.Drafts, draft), append(commits, draft.ID)
			query.Commits = []oid.ID{draft.ID}
		}

		query.ListsUnchosen = true
		preview, err := plans.PreviewPush(d.rules, query)

		require.NoError(t, err)
		update := chain.BranchUpdate{Branch: "main", NewTip: query.Commits[0]}
		_, err = pushcheck.EvaluatePush(d.rules, chain.Push{Pusher: "bob", Updates: []chain.BranchUpdate{update}})
		var expected []chain.Violation
		if refusal, isRefusal := errors.AsType[*chain.Refusal](err); isRefusal {
			expected, err = refusal.Violations, nil
			refusedCount++
		}
		require.NoError(t, err)
		if len(preview.Violations) == 0 {
			preview.Violations = preview.Unchosen
		}
		require.ElementsMatch(t, listRefusedPaths(expected), listRefusedPaths(preview.Violations), "seed %d", seed)
	}
	require.InDelta(t, seedCount/2, refusedCount, 0.4*seedCount)
}

func TestPreviewAllocatesLinearlyInItsDrafts(t *testing.T) {
	d := runScript(t, "start\nlock bob main f")
	measureBytes := func(draftCount int) uint64 {
		tip := d.resolve("main")
		query := plans.PreviewQuery{Unpushed: plans.Unpushed{Scope: chain.DefaultScope, User: "bob", OldTip: tip}}
		for index := range draftCount {
			id, path := oid.ID{1, byte(index), byte(index >> 8)}, fmt.Sprint("file", index)
			changes := []chain.Entry{{Path: path, Blob: id}, {Path: "f", Blob: id}}
			draft := plans.Draft{ID: id, Commit: chain.Commit{Parents: []oid.ID{tip}}, Changes: changes}
			query.Drafts = append(query.Drafts, draft)
			tip, query.Keys = id, append(query.Keys, filekey.FromPath(path))
		}
		query.Commits = []oid.ID{tip}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := plans.PreviewPush(d.rules, query)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		return after.TotalAlloc - before.TotalAlloc
	}

	smallBytes, largeBytes := measureBytes(1000), measureBytes(8000)

	t.Logf("1,000 drafts allocate %d bytes, and 8,000 allocate %d", smallBytes, largeBytes)
	require.Less(t, largeBytes, 12*smallBytes)
}
