package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

func TestGrantConflictsWithEachConcurrentWriteInItsGroup(t *testing.T) {
	getFile := func(key filekey.Key) chain.FileID { return chain.FileID{Scope: chain.DefaultScope, Key: key} }
	grantLock := func(key filekey.Key) func(*session) {
		return func(current *session) {
			origin := &workingCopy{session: current, branch: "main", scope: chain.DefaultScope, late: lateCheck{session: current}}
			check := chain.LockCheck{File: getFile(key), Record: chain.Record{Path: string(key), LinkCount: 1}, IsUnmergeableOnTrunk: true}
			origin.grantLock(check, time.Now(), &proposedGrant{})
		}
	}
	editFile := func(key filekey.Key) func(*session) {
		return func(current *session) { current.writeFileUpdate(chain.FileUpdate{File: getFile(key)}) }
	}
	for name, test := range map[string]struct {
		grant, concurrent func(*session)
		isAccepted        bool
	}{
		"edit of its sidecar":     {grantLock("a.png"), editFile("a.png.meta"), false},
		"grant of its sidecar":    {grantLock("a.png"), grantLock("a.png.import"), false},
		"grant of its owner":      {grantLock("a.png.import"), grantLock("a.png"), false},
		"edit of another sidecar": {grantLock("a.png"), editFile("b.png.meta"), true},
	} {
		store := openRefStore(t, "main")
		grant := store.evaluateWrites(test.grant)
		require.True(t, store.applyCommand(store.evaluateWrites(test.concurrent)), name)
		require.Equal(t, test.isAccepted, store.applyCommand(grant), name)
	}
}
