package locks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/server/withdrawal"
)

func TestGrantConflictsWithEachConcurrentWriteInItsGroup(t *testing.T) {
	getFile := func(key filekey.Key) chain.FileID { return chain.FileID{Scope: chain.DefaultScope, Key: key} }
	grantLock := func(key filekey.Key) func(*evaluation.Session) {
		return func(current *evaluation.Session) {
			origin := &WorkingCopy{Session: current, branch: "main", Scope: chain.DefaultScope, late: lateCheck{Session: current}}
			check := chain.LockCheck{File: getFile(key), Record: chain.Record{Path: string(key), LinkCount: 1}, IsUnmergeableOnTrunk: true}
			origin.grantLock(check, time.Now(), &withdrawal.Grant{})
		}
	}
	editFile := func(key filekey.Key) func(*evaluation.Session) {
		return func(current *evaluation.Session) { current.WriteFileUpdate(chain.FileUpdate{File: getFile(key)}) }
	}
	for name, test := range map[string]struct {
		grant, concurrent func(*evaluation.Session)
		isAccepted        bool
	}{
		"edit of its sidecar":     {grantLock("a.png"), editFile("a.png.meta"), false},
		"grant of its sidecar":    {grantLock("a.png"), grantLock("a.png.import"), false},
		"grant of its owner":      {grantLock("a.png.import"), grantLock("a.png"), false},
		"edit of another sidecar": {grantLock("a.png"), editFile("b.png.meta"), true},
	} {
		store := evaluationtest.OpenStore(t)
		grant := store.EvaluateWrites(test.grant)
		require.True(t, store.ApplyCommand(store.EvaluateWrites(test.concurrent)), name)
		require.Equal(t, test.isAccepted, store.ApplyCommand(grant), name)
	}
}
