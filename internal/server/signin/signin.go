// Package signin is the OpenID Connect relying party: the authorization code flow with PKCE.
//
// A replica stores nothing about a flow. The browser keeps the Flow in a cookie, and the state, the nonce and the
// PKCE verifier all derive from it, so any replica can complete a flow that another one began.
// The provider is first contacted by a sign-in, and only sign-ins depend on it.
package signin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/server/accounts"
)

const (
	// CallbackPath follows the server's URL in the redirect URI.
	CallbackPath = "/ui/-/callback"

	providerTimeout = 20 * time.Second
	maxReplySize    = 1 << 20
	// maxConcurrentCalls keeps a provider that does not answer from taking the request slots of all pages.
	maxConcurrentCalls = 64
)

// Flow is the secret of one sign-in, and its PKCE verifier.
type Flow string

// NewFlow returns a Flow of 256 random bits.
func NewFlow() Flow { return Flow(oauth2.GenerateVerifier()) }

// GetState returns the flow's parameter "state".
func (f Flow) GetState() string { return f.deriveValue("state") }

func (f Flow) getNonce() string { return f.deriveValue("nonce") }

func (f Flow) deriveValue(purpose string) string {
	hash := sha256.Sum256([]byte(purpose + " " + string(f)))
	return hex.EncodeToString(hash[:16])
}

// Provider is a replica's client of the identity provider. It is safe for concurrent use.
type Provider struct {
	config     Config
	logger     *slog.Logger
	httpClient *http.Client
	callSlots  *semaphore.Weighted
	// discovered is nil until the provider has answered once.
	discovered atomic.Pointer[oidc.Provider]
}

// New returns the provider of a valid config, or nil for a nil one. It opens no connection.
func New(config *Config, publicURL string, logger *slog.Logger) *Provider {
	if config == nil {
		return nil
	}
	p := &Provider{
		config: *config, logger: logger, callSlots: semaphore.NewWeighted(maxConcurrentCalls),
		httpClient: &http.Client{Timeout: providerTimeout, Transport: limitedTransport{}},
	}
	p.config.ServerURL = strings.TrimRight(cmp.Or(config.ServerURL, publicURL), "/")
	p.config.UserNameClaim = cmp.Or(config.UserNameClaim, "preferred_username")
	p.config.GroupsClaim = cmp.Or(config.GroupsClaim, "groups")
	if config.Scopes == nil {
		p.config.Scopes = []string{"profile"}
	}
	return p
}

// GetIssuer returns the provider's issuer identifier.
func (p *Provider) GetIssuer() string { return p.config.Issuer }

// GetServerURL returns the base URL, without a trailing slash, at which a browser must begin a flow.
func (p *Provider) GetServerURL() string { return p.config.ServerURL }

// BuildAuthorizationURL returns the provider's page at which flow begins.
func (p *Provider) BuildAuthorizationURL(ctx context.Context, flow Flow) (target string, err error) {
	err = p.callProvider(ctx, func(_ context.Context, _ *oidc.Provider, client *oauth2.Config) error {
		target = client.AuthCodeURL(flow.GetState(), oidc.Nonce(flow.getNonce()), oauth2.S256ChallengeOption(string(flow)))
		return nil
	})
	return target, err
}

// CompleteFlow redeems the authorization response, which is the callback's query, and returns its verified claims.
func (p *Provider) CompleteFlow(ctx context.Context, flow Flow, response url.Values) (claims accounts.Claims, err error) {
	switch {
	case flow == "" || response.Get("state") != flow.GetState():
		return claims, api.Refusef(api.CodeUnauthenticated, "This sign-in has expired, or was begun in another browser. Sign in again.")
	case response.Has("iss") && response.Get("iss") != p.config.Issuer: // RFC 9207
		return claims, api.Refusef(api.CodeUnauthenticated, "The response is from issuer %.200q, expected %q.", response.Get("iss"), p.config.Issuer)
	case response.Has("error"):
		return claims, api.Refusef(api.CodeUnauthenticated, "The identity provider refused the sign-in with error %.100q.", response.Get("error"))
	}
	err = p.callProvider(ctx, func(ctx context.Context, provider *oidc.Provider, client *oauth2.Config) error {
		token, err := client.Exchange(ctx, response.Get("code"), oauth2.VerifierOption(string(flow)))
		if rejection, ok := errors.AsType[*oauth2.RetrieveError](err); ok && rejection.ErrorCode == "invalid_grant" {
			return api.Refusef(api.CodeUnauthenticated, "The authorization code has expired or was already used. Sign in again.")
		} else if err != nil {
			return err
		}
		values, err := p.readClaims(ctx, provider, token, flow)
		if err == nil {
			claims, err = p.config.convertClaims(values)
		}
		return err
	})
	return claims, err
}

// readClaims returns the claims of the ID token, and those of the UserInfo endpoint if it lacks a configured one.
func (p *Provider) readClaims(ctx context.Context, provider *oidc.Provider, token *oauth2.Token, flow Flow) (map[string]any, error) {
	encoded, _ := token.Extra("id_token").(string)
	idToken, err := provider.Verifier(&oidc.Config{ClientID: p.config.ClientID}).Verify(ctx, encoded)
	if err != nil {
		return nil, err
	}
	var values map[string]any
	if err := idToken.Claims(&values); err != nil {
		return nil, err
	}
	// Verify leaves these two checks of OpenID Connect Core 3.1.3.7 to its caller.
	if idToken.Nonce != flow.getNonce() {
		return nil, errors.New("the ID token's nonce is not that of this sign-in")
	}
	if party, hasParty := values["azp"]; (hasParty || len(idToken.Audience) > 1) && party != p.config.ClientID {
		return nil, fmt.Errorf("the ID token's azp is %v, expected %q", party, p.config.ClientID)
	}
	lacksGroups := len(p.config.Groups) > 0 && values[p.config.GroupsClaim] == nil
	if provider.UserInfoEndpoint() == "" || !lacksGroups && values[p.config.UserNameClaim] != nil {
		return values, nil
	}
	userInfo, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return nil, fmt.Errorf("read the UserInfo endpoint: %w", err)
	}
	if userInfo.Subject != idToken.Subject { // Core 5.3.2
		return nil, fmt.Errorf("the UserInfo endpoint's sub is %q, expected %q", userInfo.Subject, idToken.Subject)
	}
	merged := map[string]any{}
	if err := userInfo.Claims(&merged); err != nil {
		return nil, err
	}
	maps.DeleteFunc(values, func(_ string, value any) bool { return value == nil })
	maps.Copy(merged, values)
	return merged, nil
}

// callProvider runs call after discovery. It logs any error but a refusal, since the text is the provider's.
func (p *Provider) callProvider(ctx context.Context, call func(context.Context, *oidc.Provider, *oauth2.Config) error) (err error) {
	if !p.callSlots.TryAcquire(1) {
		return api.Refusef(api.CodeUnavailable, "%d sign-ins are waiting for the identity provider. Try again later.", maxConcurrentCalls)
	}
	defer p.callSlots.Release(1)
	defer budget.Pause(ctx)()
	ctx = oidc.ClientContext(ctx, p.httpClient)
	provider := p.discovered.Load()
	if provider == nil {
		provider, err = oidc.NewProvider(ctx, p.config.Issuer)
	}
	if err == nil {
		p.discovered.Store(provider)
		client := &oauth2.Config{
			ClientID: p.config.ClientID, ClientSecret: p.config.ClientSecret, Endpoint: provider.Endpoint(),
			RedirectURL: p.config.ServerURL + CallbackPath, Scopes: append([]string{oidc.ScopeOpenID}, p.config.Scopes...),
		}
		if client.ClientSecret == "" {
			client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
		}
		err = call(ctx, provider, client)
	}
	if _, isRefusal := errors.AsType[*api.Refusal](err); err == nil || isRefusal {
		return err
	}
	p.logger.Warn("sign-in failed at the identity provider", "issuer", p.config.Issuer, "error", fmt.Sprintf("%.1000s", err))
	return api.Refusef(api.CodeUnavailable,
		"The identity provider is unreachable, or its reply is invalid. This replica's log has the cause. Existing tokens still work.")
}

// limitedTransport bounds each reply, which go-oidc reads whole.
type limitedTransport struct{}

// RoundTrip implements http.RoundTripper.
func (limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReplySize)
	}
	return response, err
}
