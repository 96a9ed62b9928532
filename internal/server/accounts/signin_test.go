package accounts_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	issuer = "https://id.example"
	day    = 24 * time.Hour
)

// newClaims returns claims under a configuration that maps the groups artists and leads.
func newClaims(subject, userName string, groups ...string) accounts.Claims {
	claims := accounts.Claims{
		Identity: state.Identity{Issuer: issuer, Subject: subject}, UserName: userName, TokenLifetime: 30 * day,
		Memberships: map[string]bool{"artists": false, "leads": false},
	}
	for _, group := range groups {
		claims.Memberships[group] = true
	}
	return claims
}

func (f *fixture) signIn(claims accounts.Claims) state.Caller {
	f.t.Helper()
	userName, secret, err := f.leader.SignIn(f.t.Context(), claims)
	require.NoError(f.t, err)
	caller, err := f.follower.AuthenticateSession(f.t.Context(), userName, secret)
	require.NoError(f.t, err)
	_, _, err = f.follower.Authenticate(f.t.Context(), userName, secret)
	require.Equal(f.t, api.CodeUnauthenticated, api.GetCode(err), "a session is no Basic password")
	return caller
}

func (f *fixture) requireSignInRefused(claims accounts.Claims, expectedText string) {
	f.t.Helper()
	_, _, err := f.leader.SignIn(f.t.Context(), claims)
	require.ErrorContains(f.t, err, expectedText)
}

func (f *fixture) linkIdentity(userName string, request api.LinkRequest) error {
	_, err := f.leader.LinkIdentity(f.t.Context(), f.admin, userName, issuer, request)
	return err
}

func (f *fixture) getAccount(userName string) api.User {
	f.t.Helper()
	user, _, err := f.leader.GetUser(f.t.Context(), f.admin, userName)
	require.NoError(f.t, err)
	return user
}

func (f *fixture) createOwnToken(caller state.Caller, request api.CreateTokenRequest) (state.Caller, api.Token) {
	f.t.Helper()
	token, err := f.leader.CreateToken(f.t.Context(), caller, caller.Name, request)
	require.NoError(f.t, err)
	return state.Caller{Name: caller.Name, TokenID: token.ID}, token
}

func TestOnlyIssuerAndSubjectSelectAnAccount(t *testing.T) {
	f := newFixture(t)
	f.createAlice(api.CreateTokenRequest{})
	require.Equal(t, "dora", f.signIn(newClaims("1", "Dora", "artists")).Name)
	require.Equal(t, "dora", f.signIn(newClaims("1", "admin", "artists")).Name)
	for _, name := range []string{"dora", "ALICE", "admin", "artists", "leads"} {
		f.requireSignInRefused(newClaims("2", name, "artists"), "is not linked to your identity")
	}
	otherIssuer := newClaims("1", "dora", "artists")
	otherIssuer.Identity.Issuer += "/other"
	f.requireSignInRefused(otherIssuer, "is not linked to your identity")
	f.requireSignInRefused(newClaims("2", "erin"), "none of your groups")
	f.requireSignInRefused(newClaims("2", "Erin Smith", "artists"), "no valid user name")
	f.requireSignInRefused(newClaims("", "erin", "artists"), "must have 1 to 255 bytes")

	testcluster.RequireCode(t, f.linkIdentity("alice", api.LinkRequest{Subject: "1"}), api.CodeConflict)
	require.NoError(t, f.linkIdentity("Alice", api.LinkRequest{Subject: "2"}))
	require.Equal(t, "alice", f.signIn(newClaims("2", "")).Name)
}

func TestANewLinkEndsWhatThePreviousIdentityObtained(t *testing.T) {
	f := newFixture(t)
	alice, _ := f.createAlice(api.CreateTokenRequest{})
	require.NoError(t, f.linkIdentity("alice", api.LinkRequest{Subject: "1"}))
	child, _ := f.createOwnToken(f.signIn(newClaims("1", "alice", "leads")), api.CreateTokenRequest{})
	f.createOwnToken(child, api.CreateTokenRequest{})
	require.NoError(t, f.linkIdentity("alice", api.LinkRequest{Subject: "1"}))
	require.Len(t, f.getAccount("alice").Tokens, 4, "a repeated link changes nothing")

	require.NoError(t, f.linkIdentity("alice", api.LinkRequest{Subject: "2"}))
	account := f.getAccount("alice")
	require.Empty(t, account.Groups)
	require.Len(t, account.Tokens, 1)
	require.Equal(t, alice.TokenID, account.Tokens[0].ID)
	f.requireSignInRefused(newClaims("1", "alice", "leads"), "is not linked to your identity")
}

func TestEachSignInSetsOnlyTheMappedGroups(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	_, err := f.leader.CreateRepository(ctx, f.admin, api.Repository{Name: "game"})
	require.NoError(t, err)
	dora := f.signIn(newClaims("1", "dora", "artists"))
	for _, group := range []string{"local", "leads"} {
		_, err = f.leader.EditGroup(ctx, f.admin, group, api.EditGroupRequest{Add: []string{"dora"}})
		require.NoError(t, err)
	}
	require.NoError(t, f.leader.SetRole(ctx, f.admin, "game", "leads", api.RoleWrite))

	f.signIn(newClaims("1", "dora", "artists"))
	require.ElementsMatch(t, []string{"artists", "local"}, f.getAccount("dora").Groups)
	_, err = f.leader.Authorize(ctx, dora, "game", state.RoleRead)
	testcluster.RequireCode(t, err, api.CodeNotFound)

	unmapped := newClaims("1", "dora")
	unmapped.Memberships = nil
	f.signIn(unmapped)
	require.Equal(t, []string{"local"}, f.getAccount("dora").Groups, "a mapping that was removed leaves no membership")
}

func TestADisabledUserSignsInOnlyAfterAnExplicitEnable(t *testing.T) {
	f := newFixture(t)
	f.signIn(newClaims("1", "dora", "artists"))
	_, err := f.leader.DisableUser(t.Context(), f.admin, "dora")
	require.NoError(t, err)
	testcluster.RequireCode(t, f.linkIdentity("dora", api.LinkRequest{Subject: "1"}), api.CodeConflict)
	testcluster.RequireCode(t, f.linkIdentity("dora", api.LinkRequest{}), api.CodeConflict)
	for _, name := range []string{"dora", "renamed"} {
		f.requireSignInRefused(newClaims("1", name, "artists"), "User dora is disabled")
	}
	require.NoError(t, f.linkIdentity("dora", api.LinkRequest{Subject: "1", Enables: true}))
	f.signIn(newClaims("1", "dora"))
}

func TestATokenCreatesNoStrongerOrLongerOne(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	expiry := time.Now().Add(10 * day).Truncate(time.Second).UTC()
	alice, _ := f.createAlice(api.CreateTokenRequest{ExpiresAt: expiry})
	child, token := f.createOwnToken(alice, api.CreateTokenRequest{})
	require.Equal(t, expiry, token.ExpiresAt)
	reader, _ := f.createOwnToken(child, api.CreateTokenRequest{IsReadOnly: true})
	session := f.signIn(newClaims("1", "dora", "artists"))
	for caller, request := range map[state.Caller]api.CreateTokenRequest{
		alice: {ExpiresAt: expiry.Add(time.Second)}, reader: {IsReadOnly: true},
		session: {ExpiresAt: time.Now().Add(31 * day)}, f.admin: {ExpiresAt: time.Now().Add(366 * day)},
	} {
		_, err := f.leader.CreateOwnToken(ctx, caller, request)
		testcluster.RequireCode(t, err, api.CodeForbidden)
	}
	testcluster.RequireCode(t, f.leader.ApproveDevice(ctx, reader, "AAAAAAAAAAAAAAAA32D6"), api.CodeForbidden)

	_, err := f.leader.RevokeToken(ctx, f.admin, "alice", alice.TokenID)
	require.NoError(t, err)
	require.Empty(t, f.getAccount("alice").Tokens, "the descendants are revoked too")

	f.createOwnToken(session, api.CreateTokenRequest{ExpiresAt: time.Now().Add(30 * day)})
	account, err := f.leader.RevokeToken(ctx, session, "dora", session.TokenID)
	require.NoError(t, err)
	require.Len(t, account.Tokens, 1, "a token outlives the session that created it")
}

func TestAReadOnlyTokenIsRefusedInTheTransaction(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	_, err := f.leader.CreateRepository(ctx, f.admin, api.Repository{Name: "game"})
	require.NoError(t, err)
	reader, _ := f.createOwnToken(f.admin, api.CreateTokenRequest{IsReadOnly: true})
	_, err = state.NewDatabase(f.log.leader, f.log).Update(ctx, func(txn *state.Txn) error {
		_, err := reader.Authorize(txn, "game", state.RoleWrite)
		return err
	})
	require.ErrorContains(t, err, "read-only")
	_, err = f.leader.CreateUser(ctx, reader, api.CreateUserRequest{Name: "erin"})
	require.ErrorContains(t, err, "read-only")
	_, err = f.leader.RevokeToken(ctx, reader, "admin", f.admin.TokenID)
	require.ErrorContains(t, err, "read-only")
	_, err = f.leader.RevokeToken(ctx, reader, "admin", reader.TokenID)
	require.NoError(t, err)
}

func TestSessionsAndTokensHaveSeparateLimits(t *testing.T) {
	f := newFixture(t)
	session := f.signIn(newClaims("1", "dora", "artists"))
	for range accounts.MaxTokensPerUser {
		f.createOwnToken(session, api.CreateTokenRequest{})
	}
	_, err := f.leader.CreateOwnToken(t.Context(), session, api.CreateTokenRequest{})
	testcluster.RequireCode(t, err, api.CodeTooLarge)
	for range accounts.MaxSessionsPerUser {
		f.signIn(newClaims("1", "dora"))
	}
	require.Len(t, f.getAccount("dora").Tokens, accounts.MaxTokensPerUser+accounts.MaxSessionsPerUser)
	_, _, err = f.leader.GetUser(t.Context(), session, "dora")
	testcluster.RequireCode(t, err, api.CodeUnauthenticated)
}

func TestAnApprovalGivesOneTokenToOneDeviceUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		session := f.signIn(newClaims("1", "dora", "artists"))
		request, lateRequest := api.DeviceSignInRequest{DeviceCode: rand.Text()}, api.DeviceSignInRequest{DeviceCode: rand.Text()}
		pollDevice := func(request api.DeviceSignInRequest) api.DeviceSignInReply {
			reply, err := f.leader.PollDevice(ctx, request)
			require.NoError(t, err)
			return reply
		}
		commandCount, pending := len(f.log.commands), pollDevice(request)
		require.Empty(t, pending.Token)
		require.Len(t, f.log.commands, commandCount, "an anonymous request writes nothing")
		testcluster.RequireCode(t, f.leader.ApproveDevice(ctx, session, "ABCD"), api.CodeInvalid)
		require.ErrorContains(t, f.leader.ApproveDevice(ctx, session, "QWER-TYUI-ASDF-GHJK-ZXCV"), "typing error")
		require.NoError(t, f.leader.ApproveDevice(ctx, session, " "+strings.ToLower(strings.ReplaceAll(pending.UserCode, "-", " "))))
		testcluster.RequireCode(t, f.leader.ApproveDevice(ctx, f.admin, pending.UserCode), api.CodeConflict)
		require.Empty(t, pollDevice(lateRequest).Token)

		reply := pollDevice(request)
		require.Equal(t, reply, pollDevice(request))
		require.Equal(t, time.Now().Add(30*day).UTC(), reply.Token.ExpiresAt)
		_, _, err := f.follower.Authenticate(ctx, "dora", reply.Token.Secret)
		require.NoError(t, err)
		_, err = f.leader.RevokeToken(ctx, session, "dora", reply.Token.ID)
		require.NoError(t, err)
		_, err = f.leader.PollDevice(ctx, request)
		testcluster.RequireCode(t, err, api.CodeUnauthenticated)

		require.NoError(t, f.leader.ApproveDevice(ctx, session, pollDevice(lateRequest).UserCode))
		time.Sleep(11 * time.Minute)
		require.Empty(t, pollDevice(lateRequest).Token)
	})
}
