package push

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/storage/state"
)

func importBranches(t testing.TB, branches string) evaluationtest.Store {
	t.Helper()
	refs := evaluationtest.OpenStore(t)
	command, err := evaluatePush(refs, branches, Options{IsImport: true})
	if err != nil || !refs.ApplyCommand(command) {
		t.Fatalf("import of %q failed: %v", branches, err)
	}
	return refs
}

// evaluatePush creates each branch in the space-separated list, or deletes it if it starts with ":".
func evaluatePush(r evaluationtest.Store, branches string, options Options) ([]byte, error) {
	return r.Evaluate(func(txn *state.Txn) error {
		current := new(evaluation.Evaluator).NewWriteSession(r.T.Context(), evaluation.Request{Repository: "game"}, txn)
		var commands []gitproto.Command
		for branch := range strings.FieldsSeq(branches) {
			branch, isDeletion := strings.CutPrefix(branch, ":")
			command := gitproto.Command{Ref: state.BranchPrefix + branch, New: oid.ID{1}}
			if isDeletion {
				command.Old, command.New = command.New, command.Old
				current.Keys.Ref(command.Ref).Delete(txn)
			} else {
				current.Keys.Ref(command.Ref).Put(txn, state.Ref{Name: command.Ref, Tip: command.New})
			}
			commands = append(commands, command)
		}
		return (&Attempt{Options: options}).checkRefCreations(current, commands)
	})
}

func TestNewRefMayNotAddASecondSpellingOfAPath(t *testing.T) {
	t.Parallel()
	refs := importBranches(t, "main props/crate caf\u00e9 Old/a old/b")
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
		_, err := evaluatePush(refs, branches, Options{})
		if (err != nil) != (expectedOther != "") || err != nil && !strings.Contains(err.Error(), "refs/heads/"+expectedOther+" exists") {
			t.Errorf("push of %q: error = %v; expected a clash with %q", branches, err, expectedOther)
		}
	}
	if _, err := evaluatePush(refs, "main/fix", Options{IsImport: true}); err == nil {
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
			refs := importBranches(t, "main props/crate")
			var commands [2][]byte
			for index, branches := range test.pushes {
				var err error
				commands[index], err = evaluatePush(refs, branches, Options{})
				require.NoError(t, err)
			}
			if !refs.ApplyCommand(commands[first]) || refs.ApplyCommand(commands[1-first]) == test.isConflict {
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
	refs := importBranches(b, branches.String())
	if _, err := refs.Flush(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := evaluatePush(refs, "user7/fix", Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
