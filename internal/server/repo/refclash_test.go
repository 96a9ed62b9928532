package repo

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// refStore evaluates and applies pushes without a log, so that a test chooses their order.
type refStore struct {
	*state.Store
	t testing.TB
}

func openRefStore(t testing.TB, branches string) refStore {
	t.Helper()
	store, err := state.Open("state", state.Options{FS: vfs.NewMem(), CacheSize: 1 << 20, MemTableSize: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	refs := refStore{store, t}
	command, err := refs.evaluatePush(branches, pushOptions{isImport: true})
	if err != nil || !refs.applyCommand(command) {
		t.Fatalf("import of %q failed: %v", branches, err)
	}
	return refs
}

// evaluatePush creates each branch in the space-separated list, or deletes it if it starts with ":".
func (r refStore) evaluatePush(branches string, options pushOptions) ([]byte, error) {
	return r.Evaluate(func(txn *state.Txn) error {
		current := new(Service).newWriteSession(r.t.Context(), Request{Repository: "game"}, txn)
		var commands []gitproto.Command
		for branch := range strings.FieldsSeq(branches) {
			branch, isDeletion := strings.CutPrefix(branch, ":")
			command := gitproto.Command{Ref: state.BranchPrefix + branch, New: oid.ID{1}}
			if isDeletion {
				command.Old, command.New = command.New, command.Old
				current.keys.Ref(command.Ref).Delete(txn)
			} else {
				current.keys.Ref(command.Ref).Put(txn, state.Ref{Name: command.Ref, Tip: command.New})
			}
			commands = append(commands, command)
		}
		return (&pushAttempt{options: options}).checkRefCreations(current, commands)
	})
}

func (r refStore) applyCommand(command []byte) (isAccepted bool) {
	results, err := r.Apply(r.GetAppliedIndex()+1, [][]byte{command})
	require.NoError(r.t, err)
	return results[0] != state.ResultConflict
}

func TestNewRefMayNotAddASecondSpellingOfAPath(t *testing.T) {
	t.Parallel()
	refs := openRefStore(t, "main props/crate caf\u00e9 Old/a old/b")
	for branches, expectedOther := range map[string]string{
		"Main":                     "main",
		"MAIN/fix":                 "main",
		"Props":                    "props/crate",
		"Props/barrel":             "props/crate",
		"props/Crate":              "props/crate",
		"cafe\u0301":               "caf\u00e9",
		"fix Fix":                  "fix",
		"art/a Art/b":              "art/a",
		"old/a":                    "Old/a",
		"OLD/c":                    "Old/a",
		"props/barrel main2 cafe":  "",
		"Old/c old/d":              "",
		":main Main":               "",
		":props/crate Props/crate": "",
		":Old/a":                   "",
	} {
		_, err := refs.evaluatePush(branches, pushOptions{})
		if (err != nil) != (expectedOther != "") || err != nil && !strings.Contains(err.Error(), "refs/heads/"+expectedOther+" exists") {
			t.Errorf("push of %q: error = %v; expected a clash with %q", branches, err, expectedOther)
		}
	}
	if _, err := refs.evaluatePush("main/fix", pushOptions{isImport: true}); err == nil {
		t.Error("an import created main/fix below the ref main")
	}
}

func TestConcurrentRefCreationsConflictOnlyIfTheyCouldClash(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pushes     [2]string
		isConflict bool
	}{
		{[2]string{"fix", "Fix"}, true},
		{[2]string{"fix", "fix/a"}, true},
		{[2]string{"fix", "Fix/a"}, true},
		{[2]string{"art/a", "Art/b"}, true},
		{[2]string{"props/a", "props/A"}, true},
		{[2]string{"props/barrel", ":props/crate Props/crate"}, true},
		{[2]string{"props/barrel", ":props/crate props"}, true},
		{[2]string{"props/a", "props/b"}, false},
		{[2]string{"fix", "art/a"}, false},
	} {
		for first := range 2 {
			refs := openRefStore(t, "main props/crate")
			var commands [2][]byte
			for index, branches := range test.pushes {
				var err error
				commands[index], err = refs.evaluatePush(branches, pushOptions{})
				require.NoError(t, err)
			}
			if !refs.applyCommand(commands[first]) || refs.applyCommand(commands[1-first]) == test.isConflict {
				t.Errorf("push of %q, then %q: expected conflict = %t", test.pushes[first], test.pushes[1-first], test.isConflict)
			}
		}
	}
}

func BenchmarkRefCreationAmong12000Branches(b *testing.B) {
	var branches strings.Builder
	for index := range 12_000 {
		fmt.Fprintf(&branches, "user%d/task%d ", index%1000, index)
	}
	refs := openRefStore(b, branches.String())
	if _, err := refs.Flush(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := refs.evaluatePush("user7/fix", pushOptions{}); err != nil {
			b.Fatal(err)
		}
	}
}
