package accounts_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// twoReplicaLog applies each command to leader at once, and to follower at the
// next read barrier.
type twoReplicaLog struct {
	leader, follower *state.Store
	commands         [][]byte
	barrierCount     int
	isCutOff         bool
}

func (l *twoReplicaLog) Propose(_ context.Context, command []byte) (uint64, error) {
	l.commands = append(l.commands, command)
	results, err := l.leader.Apply(uint64(len(l.commands)), [][]byte{command})
	if err != nil {
		return 0, err
	}
	return results[0], nil
}

func (l *twoReplicaLog) GetStatus() consensus.Status { return consensus.Status{HasQuorum: !l.isCutOff} }

func (l *twoReplicaLog) ReadBarrier(context.Context) error {
	if l.isCutOff {
		return consensus.ErrNoQuorum
	}
	l.barrierCount++
	_, err := l.follower.Apply(uint64(len(l.commands)), l.commands[l.follower.GetAppliedIndex():])
	return err
}

type fixture struct {
	t                testing.TB
	log              *twoReplicaLog
	leader, follower *accounts.Service
	admin            state.Caller
}

func newFixture(t testing.TB) *fixture {
	openStore := func() *state.Store {
		store, err := state.Open("state", state.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	log := &twoReplicaLog{leader: openStore(), follower: openStore()}
	logger := slog.New(slog.DiscardHandler)
	f := &fixture{
		t: t, log: log,
		leader:   accounts.New(state.NewDatabase(log.leader, log), logger),
		follower: accounts.New(state.NewDatabase(log.follower, log), logger),
	}
	token, err := f.leader.BootstrapAdmin(t.Context(), "admin")
	require.NoError(t, err)
	f.admin = state.Caller{Name: "admin", TokenID: token.ID}
	return f
}

func (f *fixture) createAlice(request api.CreateTokenRequest) (state.Caller, string) {
	f.t.Helper()
	const name = "alice"
	_, err := f.leader.CreateUser(f.t.Context(), f.admin, api.CreateUserRequest{Name: name})
	require.NoError(f.t, err)
	token, err := f.leader.CreateToken(f.t.Context(), f.admin, name, request)
	require.NoError(f.t, err)
	return state.Caller{Name: name, TokenID: token.ID}, token.Secret
}

func TestNewTokenWorksAtALaggingReplicaAndThenNeedsNoBarrier(t *testing.T) {
	f := newFixture(t)
	alice, secret := f.createAlice(api.CreateTokenRequest{})
	for range 2 {
		caller, baseRevision, err := f.follower.Authenticate(t.Context(), "Alice", api.JoinPassword(secret, "abc"))
		if err != nil || caller != alice || baseRevision != "abc" || f.log.barrierCount != 1 {
			t.Fatalf("Authenticate = %v, %q, %v after %d barriers", caller, baseRevision, err, f.log.barrierCount)
		}
	}
	if bytes.Contains(bytes.Join(f.log.commands, nil), []byte(secret)) {
		t.Error("the log contains a token's secret")
	}
}

func TestWrongCredentialsAreRefused(t *testing.T) {
	f := newFixture(t)
	_, secret := f.createAlice(api.CreateTokenRequest{})
	for _, credentials := range [][2]string{{"alice", ""}, {"alice", secret + "x"}, {"admin", secret}, {"nobody", secret}, {"", ""}, {"alice\x00", secret}} {
		_, _, err := f.leader.Authenticate(t.Context(), credentials[0], credentials[1])
		testcluster.RequireCode(t, err, api.CodeUnauthenticated)
	}
}

func TestCutOffReplicaAcceptsKnownTokensAndDoesNotJudgeOthers(t *testing.T) {
	f := newFixture(t)
	_, secret := f.createAlice(api.CreateTokenRequest{})
	f.log.isCutOff = true
	_, _, err := f.leader.Authenticate(t.Context(), "alice", secret)
	require.NoError(t, err)
	_, _, err = f.follower.Authenticate(t.Context(), "alice", secret)
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
}

func TestExpiredTokenIsRefused(t *testing.T) {
	f := newFixture(t)
	_, err := f.leader.CreateToken(t.Context(), f.admin, "admin", api.CreateTokenRequest{ExpiresAt: time.Now().Add(-time.Second)})
	testcluster.RequireCode(t, err, api.CodeInvalid)

	_, secret := f.createAlice(api.CreateTokenRequest{ExpiresAt: time.Now().Add(time.Hour)})
	_, _, err = f.leader.Authenticate(t.Context(), "alice", secret)
	require.NoError(t, err)
	_, err = state.NewDatabase(f.log.leader, f.log).Update(t.Context(), func(txn *state.Txn) error {
		user, _ := state.UserKey("alice").Get(txn)
		token := user.Tokens[0]
		token.ExpiresAt = time.Now().Add(-time.Second)
		state.UserKey("alice").Put(txn, state.User{Name: "alice", Tokens: []state.Token{token}})
		return nil
	})
	require.NoError(t, err)
	if _, _, err = f.leader.Authenticate(t.Context(), "alice", secret); api.GetCode(err) != api.CodeUnauthenticated || !strings.Contains(err.Error(), "expired") {
		t.Errorf("Authenticate = %v, expected an expiry refusal", err)
	}
}

func TestRevokedTokenCannotFinishARequest(t *testing.T) {
	f := newFixture(t)
	alice, secret := f.createAlice(api.CreateTokenRequest{})
	_, err := f.leader.RevokeToken(t.Context(), alice, "admin", f.admin.TokenID)
	testcluster.RequireCode(t, err, api.CodeForbidden)
	_, err = f.leader.RevokeToken(t.Context(), alice, "alice", alice.TokenID)
	require.NoError(t, err)
	_, _, err = f.leader.Authenticate(t.Context(), "alice", secret)
	testcluster.RequireCode(t, err, api.CodeUnauthenticated)
	_, _, err = f.leader.ListRepositories(t.Context(), alice)
	testcluster.RequireCode(t, err, api.CodeUnauthenticated)
}

func TestRolesLimitAccess(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	alice, _ := f.createAlice(api.CreateTokenRequest{})
	_, err := f.leader.CreateRepository(ctx, alice, api.Repository{Name: "game"})
	testcluster.RequireCode(t, err, api.CodeForbidden)
	_, err = f.leader.CreateRepository(ctx, f.admin, api.Repository{Name: "game"})
	require.NoError(t, err)

	for _, step := range []struct {
		role     api.Role
		expected api.Code
	}{{api.RoleRead, api.CodeForbidden}, {api.RoleWrite, api.CodeForbidden}, {api.RoleAdmin, ""}, {api.RoleNone, api.CodeNotFound}} {
		require.NoError(t, f.leader.SetRole(ctx, f.admin, "game", "alice", step.role))
		_, err = f.leader.SetSettings(ctx, alice, "game", api.RepositorySettings{RequiresBase: true})
		testcluster.RequireCode(t, err, step.expected)
		list, _, err := f.leader.ListRepositories(ctx, alice)
		if isListed := len(list.Repositories) == 1; err != nil || isListed != (step.role != api.RoleNone) {
			t.Errorf("with role %s, ListRepositories = %v, %v", step.role, list, err)
		}
	}
	testcluster.RequireCode(t, f.leader.SetRole(ctx, f.admin, "game", "alice", "owner"), api.CodeInvalid)
	testcluster.RequireCode(t, f.leader.SetRole(ctx, f.admin, "game", "nobody", api.RoleRead), api.CodeNotFound)
}

func TestLastAdminCannotRemoveThemselves(t *testing.T) {
	f := newFixture(t)
	_, err := f.leader.SetAdmin(t.Context(), f.admin, "admin", false)
	testcluster.RequireCode(t, err, api.CodeConflict)
	_, err = f.leader.DisableUser(t.Context(), f.admin, "ADMIN")
	testcluster.RequireCode(t, err, api.CodeConflict)
}

func TestInvalidAndDuplicateNamesAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"", "..", "-x", "a:b", "a/b", "a b", "a\n", strings.Repeat("a", accounts.MaxNameLength+1)} {
		_, err := f.leader.CreateUser(t.Context(), f.admin, api.CreateUserRequest{Name: name})
		testcluster.RequireCode(t, err, api.CodeInvalid)
		_, err = f.leader.CreateRepository(t.Context(), f.admin, api.Repository{Name: name})
		testcluster.RequireCode(t, err, api.CodeInvalid)
	}
	_, err := f.leader.CreateUser(t.Context(), f.admin, api.CreateUserRequest{Name: "Admin"})
	testcluster.RequireCode(t, err, api.CodeConflict)
}

func TestTokenCountIsLimited(t *testing.T) {
	f := newFixture(t)
	for range accounts.MaxTokensPerUser - 1 {
		_, err := f.leader.CreateToken(t.Context(), f.admin, "admin", api.CreateTokenRequest{})
		require.NoError(t, err)
	}
	_, err := f.leader.CreateToken(t.Context(), f.admin, "admin", api.CreateTokenRequest{})
	testcluster.RequireCode(t, err, api.CodeTooLarge)
}

func BenchmarkAuthenticate(b *testing.B) {
	f := newFixture(b)
	_, secret := f.createAlice(api.CreateTokenRequest{})
	for b.Loop() {
		if _, _, err := f.leader.Authenticate(b.Context(), "alice", secret); err != nil {
			b.Fatal(err)
		}
	}
}

func TestExpiredTokenIsDroppedOnlyAboveTheTokenLimit(t *testing.T) {
	f := newFixture(t)
	expired := state.Token{ID: "expired", ExpiresAt: time.Now().Add(-time.Second)}
	database := state.NewDatabase(f.log.leader, f.log)
	_, err := database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("alice").Put(txn, state.User{Name: "alice", Tokens: []state.Token{expired}})
		return nil
	})
	require.NoError(t, err)

	for createdCount := 1; createdCount <= accounts.MaxTokensPerUser; createdCount++ {
		_, err = f.leader.CreateToken(t.Context(), f.admin, "alice", api.CreateTokenRequest{})
		require.NoError(t, err)
		user, _, err := f.leader.GetUser(t.Context(), f.admin, "alice")
		require.NoError(t, err)
		require.Equal(t, createdCount < accounts.MaxTokensPerUser, user.Tokens[0].ID == expired.ID, "createdCount = %d", createdCount)
	}
}

func TestCutOffReplicaCallsNoRepositoryAbsent(t *testing.T) {
	f := newFixture(t)
	alice, secret := f.createAlice(api.CreateTokenRequest{})
	_, _, err := f.follower.Authenticate(t.Context(), "alice", secret)
	require.NoError(t, err)
	_, err = f.leader.CreateRepository(t.Context(), f.admin, api.Repository{Name: "game"})
	require.NoError(t, err)
	require.NoError(t, f.leader.SetRole(t.Context(), f.admin, "game", "alice", api.RoleRead))

	f.log.isCutOff = true
	_, err = f.follower.Authorize(t.Context(), alice, "game", state.RoleRead)
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	f.log.isCutOff = false
	_, err = f.follower.Authorize(t.Context(), alice, "game", state.RoleRead)
	require.NoError(t, err)
}
