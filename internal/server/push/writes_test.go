package push

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
)

func TestLargeRequestConflictsOnlyWithTrunkChangesOfItsOwnFiles(t *testing.T) {
	const fileCount = 50_000
	getFile := func(index int) chain.FileID {
		return chain.FileID{Scope: chain.DefaultScope, Key: filekey.Key(fmt.Sprint("file ", index))}
	}
	for changedIndex, isAccepted := range map[int]bool{fileCount: true, fileCount - 1: false} {
		store := evaluationtest.OpenStore(t)
		large := store.EvaluateWrites(func(current *evaluation.Session) {
			for index := range fileCount {
				current.WriteFileUpdate(chain.FileUpdate{File: getFile(index)})
			}
		})
		require.True(t, store.ApplyCommand(store.EvaluateWrites(func(current *evaluation.Session) {
			WritePlan(current, &chain.Plan{TrunkChanges: []chain.FileID{getFile(changedIndex)}})
		})))
		require.Equal(t, isAccepted, store.ApplyCommand(large), "after a change of file %d", changedIndex)
	}
}

func TestAcceptanceOfACommitAsksOnlyTheScopesWithoutAnIndex(t *testing.T) {
	const releaseCount = 1000
	store := evaluationtest.OpenStore(t)
	createScope := func(name string, commits ...oid.ID) {
		plan := &chain.Plan{
			Branches:  []chain.BranchPlan{{Branch: name, Scope: name, NewTip: commits[0]}},
			NewScopes: []chain.Scope{{Name: name, Trunk: name, Base: commits[0]}}, NewCommits: commits,
		}
		require.True(t, store.ApplyCommand(store.EvaluateWrites(func(current *evaluation.Session) { WritePlan(current, plan) })))
	}
	createScope(chain.DefaultScope, oid.ID{1})
	createScope("imported", slices.Repeat([]oid.ID{{2}}, maxIndexedCommitCount+1)...)
	for index := range releaseCount {
		createScope(fmt.Sprint("release/", index), oid.ID{3, byte(index >> 8), byte(index)})
	}
	store.EvaluateWrites(func(current *evaluation.Session) {
		isAccepted, candidates, _ := evaluation.Ledger{Session: current}.FindAcceptance(oid.ID{3, 1, 1})
		require.True(t, isAccepted)
		require.Empty(t, candidates)
		isAccepted, candidates, _ = evaluation.Ledger{Session: current}.FindAcceptance(oid.ID{4})
		require.False(t, isAccepted)
		require.Len(t, candidates, 2)
	})
}
