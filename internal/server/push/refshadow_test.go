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

func TestNoNewRefShadowsABranchOrHead(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	for _, test := range []struct {
		ref          string
		expectedCode api.Code
	}{
		{"refs/heads/release/1", ""}, {"refs/tags/v1", ""}, {"refs/tags/release/1/final", ""},
		{"refs/heads/headlights", ""}, {"refs/heads/art/HEAD", ""},
		{"refs/heads/HEAD/x", api.CodeInvalid}, {"refs/heads/head", api.CodeInvalid}, {"refs/tags/HEAD", api.CodeInvalid},
		{"refs/tags/origin", api.CodeInvalid}, {"refs/tags/origin/main", api.CodeInvalid}, {"refs/heads/origin/main", api.CodeInvalid},
		{"refs/tags/main", api.CodeInvalid}, {"refs/main", api.CodeInvalid}, {"refs/tags/causal-rescue/bob/1", api.CodeInvalid},
		{"refs/release/1", api.CodeConflict}, {"refs/heads/V1", api.CodeConflict},
		{"refs/heads/heads/main", api.CodeConflict}, {"refs/heads/tags/v1", api.CodeConflict},
		{"refs/heads/props", ""}, {"refs/tags/props", api.CodeConflict}, {"refs/tags/Props", api.CodeConflict},
	} {
		_, err := replica.PushCommit(t.Context(), "alice", test.ref, base)
		require.Equal(t, test.expectedCode == "", err == nil, "%s: %v", test.ref, err)
		if err != nil {
			require.Equal(t, test.expectedCode, api.GetCode(err), test.ref)
		}
	}

	replica.BeforePropose.Store(new(func() { replica.PushFiles("concurrent", base, repotest.ContentsByPath{"b.txt": "b"}) }))
	_, err := replica.PushCommit(t.Context(), "alice", "refs/tags/concurrent", base)
	require.Equal(t, api.CodeConflict, api.GetCode(err))
}

func TestAShadowingRefOfAnEarlierReleaseBlocksNoPushAndCanBeDeleted(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	for _, existing := range []string{"refs/tags/main", "refs/heads/HEAD/x"} {
		_, err := replica.Database.Update(t.Context(), func(txn *state.Txn) error {
			state.UserKey("carol").Put(txn, state.User{Name: "carol", Roles: map[string]state.Role{repotest.Repository: state.RoleAdmin}})
			state.RepositoryKeys(repotest.Repository).Ref(existing).Put(txn, state.Ref{Name: existing, Tip: base, Pusher: "alice"})
			return nil
		})
		require.NoError(t, err)
		replica.PushFiles("main", replica.GetTip("refs/heads/main"), repotest.ContentsByPath{"a.txt": existing})
		_, err = replica.Receiver.Push(t.Context(), repotest.NewRequest("carol"), push.Input{Commands: []gitproto.Command{{Ref: existing, Old: base}}})
		require.NoError(t, err)
		require.Zero(t, replica.GetTip(existing))
	}
}
