package evaluation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

func TestEarlierTrunkTipServesOnlyFilesThatCannotHaveChanged(t *testing.T) {
	const key filekey.Key = "maps/harbor.umap"
	type update struct {
		changedKey filekey.Key
		// isUnmarked stands for the creation of the ref, and for a command of an earlier release.
		isUnmarked bool
	}
	for name, test := range map[string]struct {
		earlier, later []update
		isEquivalent   bool
	}{
		"change of another file":       {later: []update{{changedKey: "other"}, {changedKey: "other"}}, isEquivalent: true},
		"change before the stored tip": {earlier: []update{{changedKey: key}}, later: []update{{}}, isEquivalent: true},
		"change after the stored tip":  {later: []update{{changedKey: key}, {changedKey: "other"}}},
		"update without markers":       {later: []update{{isUnmarked: true}}},
		"markers after a gap in them":  {later: []update{{isUnmarked: true}, {changedKey: "other"}}},
		"gap before the stored tip":    {earlier: []update{{isUnmarked: true}}, later: []update{{}}, isEquivalent: true},
	} {
		store, service := evaluationtest.OpenStore(t), new(evaluation.Evaluator)
		tipCount := byte(1)
		moveTrunk := func(updates []update) {
			for _, next := range updates {
				tipCount++
				require.True(t, store.ApplyCommand(store.EvaluateWrites(func(s *evaluation.Session) {
					ref := state.Ref{Name: refname.DefaultBranch, Tip: oid.ID{tipCount}}
					if !next.isUnmarked {
						ref.MarkedSince = push.GetMarkedSince(s, refname.DefaultBranch)
						push.WritePlan(s, &chain.Plan{TrunkChanges: []chain.FileID{{Scope: chain.DefaultScope, Key: next.changedKey}}})
					}
					s.Keys.Ref(refname.DefaultBranch).Put(s.Txn, ref)
				})))
			}
		}
		readTrunk := func(read func(*evaluation.Session, *evaluation.Trunk)) {
			require.NoError(t, store.Read(func(view *state.View) error {
				current := service.NewSession(t.Context(), evaluation.Request{Repository: "game"}, view)
				read(current, current.OpenTrunk(state.Scope{Name: chain.DefaultScope, Trunk: refname.DefaultBranch}))
				return nil
			}))
		}
		moveTrunk(test.earlier)
		readTrunk(evaluation.RecordStoredTip)
		expectedTip := oid.ID{tipCount}
		moveTrunk(test.later)
		readTrunk(func(s *evaluation.Session, current *evaluation.Trunk) {
			tip, isFound := evaluation.FindEquivalentTip(s, current, key)
			require.Equal(t, test.isEquivalent, isFound, name)
			require.Equal(t, expectedTip, tip, name)

			// A view must not use a tip from its future.
			moveTrunk([]update{{changedKey: key}})
			readTrunk(evaluation.RecordStoredTip)
			_, isFound = evaluation.FindEquivalentTip(s, current, key)
			require.False(t, isFound, name)
		})
	}
}
