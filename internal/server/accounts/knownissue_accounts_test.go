package accounts_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// With a fix, the admin's requests are refused until the account is enabled, or the token is.
func TestKnownIssueOffboardedAccountTakesAGroupAndAWorkingToken(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.createAlice(api.CreateTokenRequest{})
	_, err := f.leader.CreateRepository(ctx, f.admin, api.Repository{Name: "game"})
	require.NoError(t, err)
	_, err = f.leader.EditGroup(ctx, f.admin, "artists", api.EditGroupRequest{})
	require.NoError(t, err)
	require.NoError(t, f.leader.SetRole(ctx, f.admin, "game", "artists", api.RoleWrite))
	_, err = f.leader.DisableUser(ctx, f.admin, "alice")
	require.NoError(t, err)

	_, err = f.leader.EditGroup(ctx, f.admin, "artists", api.EditGroupRequest{Add: []string{"alice"}})
	testcluster.FailIfFixed(t, err != nil, err)
	token, err := f.leader.CreateToken(ctx, f.admin, "alice", api.CreateTokenRequest{})
	testcluster.FailIfFixed(t, err != nil, err)
	alice, _, err := f.leader.Authenticate(ctx, "alice", token.Secret)
	testcluster.FailIfFixed(t, err != nil, err)
	_, err = f.leader.Authorize(ctx, alice, "game", state.RoleWrite)
	testcluster.FailIfFixed(t, err != nil, err)
	account := f.getAccount("alice")
	testcluster.FailIfFixed(t, !account.IsDisabled, account)
}
