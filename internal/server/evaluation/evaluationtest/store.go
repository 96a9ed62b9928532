// Package evaluationtest runs evaluations on a state without a log or a Git store.
package evaluationtest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// EvaluateWrites returns the command that write builds on the current state, without applying it.
func (r Store) EvaluateWrites(write func(*evaluation.Session)) []byte {
	command, err := r.Evaluate(func(txn *state.Txn) error {
		write(new(evaluation.Evaluator).NewWriteSession(r.T.Context(), evaluation.Request{Repository: "game"}, txn))
		return nil
	})
	require.NoError(r.T, err)
	return command
}

// Store evaluates and applies pushes without a log, so that a test chooses their order.
type Store struct {
	*state.Store
	T testing.TB
}

// OpenStore returns a state whose only record is the ref of the default branch.
func OpenStore(t testing.TB) Store {
	t.Helper()
	store, err := state.Open("state", state.Options{FS: vfs.NewMem(), CacheSize: 1 << 20, MemTableSize: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	refs := Store{store, t}
	require.True(t, refs.ApplyCommand(refs.EvaluateWrites(func(current *evaluation.Session) {
		current.Keys.Ref(refname.DefaultBranch).Put(current.Txn, state.Ref{Name: refname.DefaultBranch, Tip: oid.ID{1}})
	})))
	return refs
}

// ApplyCommand reports whether command was accepted, and so had no conflict.
func (r Store) ApplyCommand(command []byte) (isAccepted bool) {
	results, err := r.Apply(r.GetAppliedIndex()+1, [][]byte{command})
	require.NoError(r.T, err)
	return results[0] != state.ResultConflict
}
