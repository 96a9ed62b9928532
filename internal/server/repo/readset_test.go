package repo

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

func (r refStore) evaluateWrites(write func(*session)) []byte {
	command, err := r.Evaluate(func(txn *state.Txn) error {
		write(new(Service).newWriteSession(r.t.Context(), Request{Repository: "game"}, txn))
		return nil
	})
	require.NoError(r.t, err)
	return command
}

func TestLargeRequestConflictsOnlyWithTrunkChangesOfItsOwnFiles(t *testing.T) {
	const fileCount = 50_000
	getFile := func(index int) chain.FileID {
		return chain.FileID{Scope: chain.DefaultScope, Key: filekey.Key(fmt.Sprint("file ", index))}
	}
	for changedIndex, isAccepted := range map[int]bool{fileCount: true, fileCount - 1: false} {
		store := openRefStore(t, "main")
		large := store.evaluateWrites(func(current *session) {
			for index := range fileCount {
				current.writeFileUpdate(chain.FileUpdate{File: getFile(index)})
			}
		})
		require.True(t, store.applyCommand(store.evaluateWrites(func(current *session) {
			current.writePlan(&chain.Plan{TrunkChanges: []chain.FileID{getFile(changedIndex)}})
		})))
		require.Equal(t, isAccepted, store.applyCommand(large), "after a change of file %d", changedIndex)
	}
}

func TestAcceptanceOfACommitAsksOnlyTheScopesWithoutAnIndex(t *testing.T) {
	const releaseCount = 1000
	store := openRefStore(t, "main")
	createScope := func(name string, commits ...oid.ID) {
		plan := &chain.Plan{
			Branches:  []chain.BranchPlan{{Branch: name, Scope: name, NewTip: commits[0]}},
			NewScopes: []chain.Scope{{Name: name, Trunk: name, Base: commits[0]}}, NewCommits: commits,
		}
		require.True(t, store.applyCommand(store.evaluateWrites(func(current *session) { current.writePlan(plan) })))
	}
	createScope(chain.DefaultScope, oid.ID{1})
	createScope("imported", slices.Repeat([]oid.ID{{2}}, maxIndexedCommitCount+1)...)
	for index := range releaseCount {
		createScope(fmt.Sprint("release/", index), oid.ID{3, byte(index >> 8), byte(index)})
	}
	store.evaluateWrites(func(current *session) {
		isAccepted, candidates, _ := ledger{session: current}.FindAcceptance(oid.ID{3, 1, 1})
		require.True(t, isAccepted)
		require.Empty(t, candidates)
		isAccepted, candidates, _ = ledger{session: current}.FindAcceptance(oid.ID{4})
		require.False(t, isAccepted)
		require.Len(t, candidates, 2)
	})
}

func TestCheckIsReusedOnlyWhileItsPartOfTheReadSetIsUnchanged(t *testing.T) {
	file := chain.FileID{Scope: chain.DefaultScope, Key: "map"}
	grantable := chain.LockCheck{File: file, TipContainsHead: true, BaseContainsHead: true}
	putMarker := func(key state.Key[state.Marker]) func(*session) {
		return func(s *session) { key.Put(s.txn, state.Marker{}) }
	}
	keys := state.RepositoryKeys("game")
	changeOtherFile := putMarker(keys.TrunkChange(file.Scope, "other"))
	for name, test := range map[string]struct {
		check      chain.LockCheck
		write      func(*session)
		isReusable bool
	}{
		"another file":   {grantable, changeOtherFile, true},
		"tip":            {grantable, func(s *session) { keys.Ref(defaultBranchRef).Put(s.txn, state.Ref{}) }, true},
		"record":         {grantable, func(s *session) { s.getFileID(file).Record().Put(s.txn, state.File{}) }, false},
		"trunk's change": {grantable, putMarker(keys.TrunkChange(file.Scope, file.Key)), false},
		"attributes":     {grantable, putMarker(keys.AttributesEpoch()), false},
		"retract":        {grantable, putMarker(keys.RetractEpoch(file.Scope)), false},
		"forced update":  {grantable, func(s *session) { keys.Branch(defaultBranchRef).Put(s.txn, state.Branch{}) }, false},
		"scope":          {grantable, func(s *session) { keys.Scope(file.Scope).Put(s.txn, state.Scope{}) }, false},
		"branch behind":  {chain.LockCheck{File: file, BaseContainsHead: true}, changeOtherFile, false},
		"base behind":    {chain.LockCheck{File: file, TipContainsHead: true}, changeOtherFile, false},
		"absent path": {
			chain.LockCheck{File: file, TipContainsHead: true, BaseContainsHead: true, CanBecomeMergeable: true}, changeOtherFile, false,
		},
	} {
		store := openRefStore(t, "main")
		earlier := versionedCheck{LockCheck: test.check, sequence: store.GetSequence()}
		require.True(t, store.applyCommand(store.evaluateWrites(test.write)))
		store.evaluateWrites(func(current *session) {
			origin := &workingCopy{session: current, branch: "main", scope: file.Scope}
			require.Equal(t, test.isReusable, current.isReusable(&earlier, origin.getScopeVersion()), name)
		})
	}
}
