package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

type claimValues = map[string]any

// A conforming provider sends none of the invalid replies, so this test has its own. The pages' tests use a real one.
func TestCompleteFlowAcceptsOnlyValidReplies(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	otherKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	leads, none := map[string]bool{"leads": true}, map[string]bool{"leads": false}
	for name, test := range map[string]struct {
		idClaims, userInfo  claimValues
		response            url.Values
		usesOtherKey        bool
		expectedMemberships map[string]bool
		expectedCode        api.Code
	}{
		"list of groups":           {idClaims: claimValues{"groups": []any{"x", 1, claimValues{}, "Studio Leads"}}, expectedMemberships: leads},
		"one group":                {idClaims: claimValues{"groups": "Directors"}, expectedMemberships: leads},
		"unmapped local name":      {idClaims: claimValues{"groups": []any{"leads", "studio leads"}}, expectedMemberships: none},
		"no groups":                {userInfo: claimValues{"sub": "1"}, expectedMemberships: none},
		"groups in UserInfo":       {userInfo: claimValues{"sub": "1", "groups": []any{"Directors"}}, expectedMemberships: leads},
		"UserInfo of another user": {userInfo: claimValues{"sub": "2", "groups": []any{"Directors"}}, expectedCode: api.CodeUnavailable},
		"oversized UserInfo":       {userInfo: claimValues{"sub": "1", "x": strings.Repeat("x", maxReplySize)}, expectedCode: api.CodeUnavailable},
		"groups by reference": {
			userInfo: claimValues{"sub": "1", "_claim_names": claimValues{"groups": "source"}}, expectedCode: api.CodeForbidden,
		},
		"groups of another type": {idClaims: claimValues{"groups": 1}, expectedCode: api.CodeForbidden},
		"other nonce":            {idClaims: claimValues{"nonce": NewFlow().getNonce()}, expectedCode: api.CodeUnavailable},
		"other audience":         {idClaims: claimValues{"aud": "other"}, expectedCode: api.CodeUnavailable},
		"two audiences":          {idClaims: claimValues{"aud": []string{"causal", "other"}}, expectedCode: api.CodeUnavailable},
		"other authorized party": {idClaims: claimValues{"azp": "other"}, expectedCode: api.CodeUnavailable},
		"other issuer":           {idClaims: claimValues{"iss": "https://id.example"}, expectedCode: api.CodeUnavailable},
		"expired":                {idClaims: claimValues{"exp": 1}, expectedCode: api.CodeUnavailable},
		"other key":              {usesOtherKey: true, expectedCode: api.CodeUnavailable},
		"other state":            {response: url.Values{"state": {NewFlow().GetState()}}, expectedCode: api.CodeUnauthenticated},
		"other issuer parameter": {response: url.Values{"iss": {"https://id.example"}}, expectedCode: api.CodeUnauthenticated},
		"error parameter":        {response: url.Values{"error": {"access_denied"}}, expectedCode: api.CodeUnauthenticated},
	} {
		t.Run(name, func(t *testing.T) {
			flow, mux := NewFlow(), http.NewServeMux()
			server := httptest.NewServer(mux)
			defer server.Close()
			values := claimValues{
				"iss": server.URL, "aud": "causal", "sub": "1", "exp": time.Now().Add(time.Hour).Unix(), "nonce": flow.getNonce(), "preferred_username": "dora",
			}
			maps.Copy(values, test.idClaims)
			encoded, err := json.Marshal(values)
			require.NoError(t, err)
			signingKey, userInfo := key, test.userInfo
			if test.usesOtherKey {
				signingKey = otherKey
			}
			if userInfo == nil {
				userInfo = claimValues{"sub": "1"}
			}
			mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}})
			for path, reply := range map[string]claimValues{
				"/.well-known/openid-configuration": {
					"issuer": server.URL, "jwks_uri": server.URL + "/keys", "token_endpoint": server.URL + "/token", "userinfo_endpoint": server.URL + "/me",
				},
				"/token": {"access_token": "access", "id_token": oidctest.SignIDToken(signingKey, "key", oidc.RS256, string(encoded))},
				"/me":    userInfo,
			} {
				mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Content-Type", "application/json")
					_ = json.NewEncoder(writer).Encode(reply)
				})
			}
			config := &Config{Issuer: server.URL, ClientID: "causal", Groups: map[string]string{"Studio Leads": "Leads", "Directors": "leads"}}
			response := url.Values{"state": {flow.GetState()}, "code": {"code"}}
			maps.Copy(response, test.response)

			claims, err := New(config, server.URL, slog.New(slog.DiscardHandler)).CompleteFlow(t.Context(), flow, response)
			require.Equal(t, test.expectedCode, api.GetCode(err), "%v", err)
			if test.expectedCode == "" {
				require.Equal(t, test.expectedMemberships, claims.Memberships)
				require.Equal(t, "dora", claims.UserName)
			}
		})
	}
}

func TestValidateNamesEachInvalidSetting(t *testing.T) {
	require.NoError(t, (&Config{Issuer: "https://id.example", ClientID: "causal"}).Validate("http://127.0.0.1:7400"))
	err := (&Config{Issuer: "http://id.example", TokenLifetimeDays: 366, Groups: map[string]string{"x": "no name"}}).Validate("")
	for _, key := range []string{"issuer", "server_url", "client_id", "token_lifetime_days", "groups"} {
		require.ErrorContains(t, err, "oidc."+key)
	}
}
