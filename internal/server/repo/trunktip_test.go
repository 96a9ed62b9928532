package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

func TestLockReadsAnEarlierTrunkTipOnlyIfItsFileCannotHaveChanged(t *testing.T) {
	storedCommit, pendingCommit := oid.ID{1}, oid.ID{2}
	file := state.FileID{Repository: "game", Scope: chain.DefaultScope, Key: "maps/harbor.umap"}
	putMarker := func(getKey func(state.RepositoryKeys) state.Key[state.Marker]) func(*session) {
		return func(s *session) { getKey(s.keys).Put(s.txn, state.Marker{}) }
	}
	for name, test := range map[string]struct {
		// change goes with the push of pendingCommit to the trunk.
		change   func(*session)
		expected oid.ID
	}{
		"change of another file": {
			putMarker(func(keys state.RepositoryKeys) state.Key[state.Marker] { return keys.TrunkChange(file.Scope, "other") }),
			storedCommit,
		},
		"lock without an edit": {func(s *session) { file.Record().Put(s.txn, state.File{LinkCount: 1}) }, storedCommit},
		"edit":                 {func(s *session) { file.Record().Put(s.txn, state.File{LinkCount: 2}) }, pendingCommit},
		"change as a mergeable file": {
			putMarker(func(keys state.RepositoryKeys) state.Key[state.Marker] { return keys.TrunkChange(file.Scope, file.Key) }),
			pendingCommit,
		},
		"new attributes": {putMarker(state.RepositoryKeys.AttributesEpoch), pendingCommit},
		"import": {func(s *session) {
			s.writePlan(&chain.Plan{Branches: []chain.BranchPlan{
				{Branch: "main", Scope: file.Scope, OldTip: storedCommit, NewTip: pendingCommit, LandsEdits: true},
			}})
		}, pendingCommit},
		"forced update": {func(s *session) {
			s.writeBranch(chain.BranchPlan{
				Branch: "main", Scope: file.Scope, OldTip: storedCommit, NewTip: pendingCommit, IsForced: true,
			})
		}, pendingCommit},
	} {
		store, service := openRefStore(t, "main"), new(Service)
		moveTrunk := func(tip oid.ID, change func(*session)) {
			require.True(t, store.applyCommand(store.evaluateWrites(func(s *session) {
				s.keys.Ref(defaultBranchRef).Put(s.txn, state.Ref{Name: defaultBranchRef, Tip: tip})
				change(s)
			})))
		}
		selectTip := func() (tip oid.ID) {
			require.NoError(t, store.Read(func(view *state.View) error {
				current := service.newSession(t.Context(), Request{Repository: file.Repository}, view)
				opened := current.openLockLedger(file.Scope, func(id oid.ID) bool { return id == storedCommit })
				opened.selectFile("Maps/Harbor.umap")
				scope, _, err := opened.GetScope(file.Scope)
				tip = scope.TrunkTip
				return err
			}))
			return tip
		}
		moveTrunk(storedCommit, func(s *session) {
			s.keys.Scope(file.Scope).Put(s.txn, state.Scope{Name: file.Scope, Trunk: defaultBranchRef, RecordsMoves: true})
		})
		require.Equal(t, storedCommit, selectTip(), name)
		moveTrunk(pendingCommit, test.change)
		require.Equal(t, test.expected, selectTip(), name)
	}
}
