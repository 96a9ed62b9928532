package push_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func TestRefsThatWouldCaptureOrBlockOtherPushesCanOnlyBeDeleted(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	for _, name := range []string{
		"refs/heads/refs/for/main", "refs/tags/refs/heads/main", "refs/refs/heads/main", "refs/replayed/c", "refs/Diverged",
		"refs/heads/causal-rescue", "refs/heads/causal-rescue/bob", "refs/heads/causal-rescue/Bob/1", "refs/heads/Causal-Rescue/bob/1",
	} {
		_, err := replica.PushCommit(t.Context(), "alice", name, base)
		require.Equal(t, api.CodeInvalid, api.GetCode(err), name)
	}
	_, err := replica.PushCommit(t.Context(), "alice", "refs/heads/art/refs/1", base)
	require.NoError(t, err)

	const existing = "refs/refs/for/main"
	_, err = replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(repotest.Repository).Ref(existing).Put(txn, state.Ref{Name: existing, Tip: base, Pusher: "alice"})
		return nil
	})
	require.NoError(t, err)
	_, err = replica.PushCommit(t.Context(), "alice", existing, replica.BuildCommit(base, repotest.ContentsByPath{"a.txt": "b"}))
	const renamed = "refs/renamed/for/main"
	require.ErrorContains(t, err, "git push --no-verify origin "+base.String()+":"+renamed+" && git push origin :"+existing)
	_, err = replica.PushCommit(t.Context(), "alice", renamed, base)
	require.NoError(t, err)
	_, err = replica.Receiver.Push(t.Context(), repotest.NewRequest("alice"), push.Input{Commands: []gitproto.Command{{Ref: existing, Old: base}}})
	require.NoError(t, err)
}

func TestRefWhoseNameIsNotUTF8CanOnlyBeImportedAndDeleted(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	_, err := replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("carol").Put(txn, state.User{Name: "carol", Roles: map[string]state.Role{repotest.Repository: state.RoleAdmin}})
		return nil
	})
	require.NoError(t, err)
	for _, name := range []string{"refs/heads/caf\xe9", "refs/tags/caf\xe9"} {
		_, err = replica.PushCommit(t.Context(), "alice", name, base)
		require.ErrorContains(t, err, `caf\xe9" is not UTF-8`)
		imported := push.Input{Commands: []gitproto.Command{{Ref: name, New: base}}, Options: []string{api.PushOptionImport}}
		_, err = replica.Receiver.Push(t.Context(), repotest.NewRequest("carol"), imported)
		require.NoError(t, err)
		_, err = replica.PushCommit(t.Context(), "alice", name, replica.BuildCommit(base, repotest.ContentsByPath{"a.txt": "b"}))
		require.ErrorContains(t, err, "is not UTF-8")
		_, err = replica.Receiver.Push(t.Context(), repotest.NewRequest("carol"), push.Input{Commands: []gitproto.Command{{Ref: name, Old: base}}})
		require.NoError(t, err)
	}
}
