package locks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

func TestCheckIsReusedOnlyWhileItsPartOfTheReadSetIsUnchanged(t *testing.T) {
	file := chain.FileID{Scope: chain.DefaultScope, Key: "map"}
	grantable := chain.LockCheck{File: file, TipContainsHead: true, BaseContainsHead: true}
	putMarker := func(key state.Key[state.Marker]) func(*evaluation.Session) {
		return func(s *evaluation.Session) { key.Put(s.Txn, state.Marker{}) }
	}
	keys := state.RepositoryKeys("game")
	changeOtherFile := putMarker(keys.TrunkChange(file.Scope, "other"))
	for name, test := range map[string]struct {
		check      chain.LockCheck
		write      func(*evaluation.Session)
		isReusable bool
	}{
		"another file":   {grantable, changeOtherFile, true},
		"tip":            {grantable, func(s *evaluation.Session) { keys.Ref(refname.DefaultBranch).Put(s.Txn, state.Ref{}) }, true},
		"record":         {grantable, func(s *evaluation.Session) { s.GetFileID(file).Record().Put(s.Txn, state.File{}) }, false},
		"trunk's change": {grantable, putMarker(keys.TrunkChange(file.Scope, file.Key)), false},
		"attributes":     {grantable, putMarker(keys.AttributesEpoch()), false},
		"retract":        {grantable, putMarker(keys.RetractEpoch(file.Scope)), false},
		"forced update":  {grantable, func(s *evaluation.Session) { keys.Branch(refname.DefaultBranch).Put(s.Txn, state.Branch{}) }, false},
		"scope":          {grantable, func(s *evaluation.Session) { keys.Scope(file.Scope).Put(s.Txn, state.Scope{}) }, false},
		"branch behind":  {chain.LockCheck{File: file, BaseContainsHead: true}, changeOtherFile, false},
		"base behind":    {chain.LockCheck{File: file, TipContainsHead: true}, changeOtherFile, false},
		"absent path": {
			chain.LockCheck{File: file, TipContainsHead: true, BaseContainsHead: true, CanBecomeMergeable: true}, changeOtherFile, false,
		},
	} {
		store := evaluationtest.OpenStore(t)
		earlier := versionedCheck{LockCheck: test.check, sequence: store.GetSequence()}
		require.True(t, store.ApplyCommand(store.EvaluateWrites(test.write)))
		store.EvaluateWrites(func(current *evaluation.Session) {
			origin := &WorkingCopy{Session: current, branch: "main", Scope: file.Scope}
			require.Equal(t, test.isReusable, isReusable(current, &earlier, origin.getScopeVersion()), name)
		})
	}
}
