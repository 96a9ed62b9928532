package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/storage/state"
)

func TestRefsThatWouldCaptureOrBlockOtherPushesCanOnlyBeDeleted(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	for _, name := range []string{
		"refs/heads/refs/for/main", "refs/tags/refs/heads/main", "refs/refs/heads/main", "refs/replayed/c", "refs/Diverged",
		"refs/heads/causal-rescue", "refs/heads/causal-rescue/bob", "refs/heads/causal-rescue/Bob/1", "refs/heads/Causal-Rescue/bob/1",
	} {
		_, err := replica.pushCommit(t.Context(), "alice", name, base)
		require.Equal(t, api.CodeInvalid, api.GetCode(err), name)
	}
	_, err := replica.pushCommit(t.Context(), "alice", "refs/heads/art/refs/1", base)
	require.NoError(t, err)

	const existing = "refs/refs/for/main"
	_, err = replica.database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(singleRepository).Ref(existing).Put(txn, state.Ref{Name: existing, Tip: base, Pusher: "alice"})
		return nil
	})
	require.NoError(t, err)
	_, err = replica.pushCommit(t.Context(), "alice", existing, replica.buildCommit(base, contentsByPath{"a.txt": "b"}))
	const renamed = "refs/renamed/for/main"
	require.ErrorContains(t, err, "git push origin "+base.String()+":"+renamed+" && git push origin :"+existing)
	_, err = replica.pushCommit(t.Context(), "alice", renamed, base)
	require.NoError(t, err)
	_, err = replica.Push(t.Context(), newSingleRequest("alice"), Push{Commands: []gitproto.Command{{Ref: existing, Old: base}}})
	require.NoError(t, err)
}
