package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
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
		store, service := openRefStore(t, "main"), new(Service)
		tipCount := byte(1)
		moveTrunk := func(updates []update) {
			for _, next := range updates {
				tipCount++
				require.True(t, store.applyCommand(store.evaluateWrites(func(s *session) {
					ref := state.Ref{Name: defaultBranchRef, Tip: oid.ID{tipCount}}
					if !next.isUnmarked {
						ref.MarkedSince = s.getMarkedSince(defaultBranchRef)
						s.writePlan(&chain.Plan{TrunkChanges: []chain.FileID{{Scope: chain.DefaultScope, Key: next.changedKey}}})
					}
					s.keys.Ref(defaultBranchRef).Put(s.txn, ref)
				})))
			}
		}
		readTrunk := func(read func(*session, *trunk)) {
			require.NoError(t, store.Read(func(view *state.View) error {
				current := service.newSession(t.Context(), Request{Repository: "game"}, view)
				current.addTrunk(state.Scope{Name: chain.DefaultScope, Trunk: defaultBranchRef})
				read(current, &current.trunks[0])
				return nil
			}))
		}
		moveTrunk(test.earlier)
		readTrunk((*session).recordStoredTip)
		expectedTip := oid.ID{tipCount}
		moveTrunk(test.later)
		readTrunk(func(s *session, current *trunk) {
			tip, isFound := s.findEquivalentTip(current, key)
			require.Equal(t, test.isEquivalent, isFound, name)
			require.Equal(t, expectedTip, tip, name)

			// A view must not use a tip from its future.
			moveTrunk([]update{{changedKey: key}})
			readTrunk((*session).recordStoredTip)
			_, isFound = s.findEquivalentTip(current, key)
			require.False(t, isFound, name)
		})
	}
}
