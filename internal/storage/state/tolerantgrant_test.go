package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTolerantGrantCommitsOnlyAfterOtherUsersFinishedLocks(t *testing.T) {
	id := getTestFile("f")
	lock := func(txn *Txn) { id.Record().Put(txn, File{Path: "f", LinkCount: 1, Lock: &Lock{ID: "other"}}) }
	release := func(user string, linkCount int) func(*Txn) {
		return func(txn *Txn) {
			id.Record().Put(txn, File{Path: "f", LinkCount: linkCount, ReleasedLockID: "of " + user})
			id.LastRelease(user).Put(txn, LastRelease{})
		}
	}
	for viewName, before := range map[string][]func(*Txn){
		"absent": nil, "free": {release("alice", 1)}, "held": {release("alice", 1), lock},
	} {
		for name, test := range map[string]struct {
			// between is written after the view of alice's grant.
			between    []func(*Txn)
			isAccepted bool
		}{
			"nothing":                {nil, viewName != "held"},
			"locked":                 {[]func(*Txn){lock}, false},
			"released by bob":        {[]func(*Txn){lock, release("bob", 1)}, true},
			"edited by bob":          {[]func(*Txn){lock, release("bob", 2)}, false},
			"released by alice":      {[]func(*Txn){lock, release("alice", 1)}, false},
			"by alice, and then bob": {[]func(*Txn){release("alice", 1), lock, release("bob", 1)}, false},
		} {
			// A store that has restarted compares in Pebble instead of its overlays.
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/restarted=%t", viewName, name, isRestarted), func(t *testing.T) {
					fs := vfs.NewCrashableMem()
					store := openTestStore(t, fs)
					write := func(steps ...func(*Txn)) {
						for _, step := range steps {
							applyCommands(t, store, buildTestCommand(t, store, step))
						}
					}
					write(before...)
					grant := buildTestCommand(t, store, func(txn *Txn) {
						if viewName == "held" {
							txn.PredictRelease(id)
						}
						id.Record().Get(txn)
						id.Record().Put(txn, File{Path: "f", LinkCount: 1, Lock: &Lock{ID: "new"}})
						txn.TolerateFinishedLocks(id, "alice")
					})
					write(test.between...)
					if isRestarted {
						_, err := store.Flush()
						require.NoError(t, err)
						store = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
					}
					results := applyCommands(t, store, grant, grant)
					require.Equal(t, test.isAccepted, results[0] != ResultConflict)
					require.EqualValues(t, ResultConflict, results[1], "a duplicate")
					require.Equal(t, store.GetSequence(), readValue(t, store, listChangedVersions)["f"])
					write(release("alice", 1))
					require.EqualValues(t, ResultConflict, applyCommands(t, store, grant)[0], "a duplicate after the release")
				})
			}
		}
	}
}
