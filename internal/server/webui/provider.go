package webui

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/signin"
)

const (
	// accountRoot is no repository's root, because a repository's name starts with a letter or a digit.
	accountRoot = Root + "-/"
	beginPath   = accountRoot + "sign-in"

	// BeginPattern is the anonymous route that redirects to the identity provider.
	BeginPattern = "GET " + beginPath
	// CallbackPattern is the anonymous route to which that provider redirects.
	CallbackPattern = "GET " + signin.CallbackPath

	// providerSessionCookie has "USER:SECRET" of a session in the replicated state. Only the pages accept that secret.
	providerSessionCookie = "causal-sign-in"
	// flowCookiePrefix and a flow's state name its cookie, so that sign-ins in several tabs do not replace each other's.
	flowCookiePrefix = "causal-flow-"
	flowLifetime     = 15 * time.Minute
	// maxReturnPathLength keeps a flow's cookie below the 4,096 bytes that browsers store.
	maxReturnPathLength = 1000
)

// formatProviderLink returns the address that begins a flow, or "" without a provider. It is
// on the host of the callback, to which the browser must send the flow's cookie.
func (s *site) formatProviderLink(returnPath string) string {
	if s.Provider == nil {
		return ""
	}
	return s.Provider.GetServerURL() + beginPath + "?" + url.Values{"next": {returnPath}}.Encode()
}

func (s *site) beginProviderSignIn(v *visit) error {
	flow, returnPath := signin.NewFlow(), v.getField("next")
	target, err := s.Provider.BuildAuthorizationURL(v.ctx, flow)
	if err != nil {
		return err
	}
	if len(returnPath) > maxReturnPathLength {
		returnPath = Root
	}
	v.setCookie(flowCookiePrefix+flow.GetState(), signin.CallbackPath, string(flow)+":"+url.QueryEscape(returnPath), flowLifetime)
	v.writer.Header().Set("Cache-Control", "no-store")
	http.Redirect(v.writer, v.request, target, http.StatusSeeOther)
	return nil
}

func (s *site) completeProviderSignIn(v *visit) error {
	cookieName := flowCookiePrefix + v.getField("state")
	flow, escapedPath, _ := strings.Cut(v.getCookie(cookieName), ":")
	if flow != "" {
		v.setCookie(cookieName, signin.CallbackPath, "", -time.Second)
	}
	returnPath, _ := url.QueryUnescape(escapedPath) // An empty path selects Root.
	claims, err := s.Provider.CompleteFlow(v.ctx, signin.Flow(flow), v.request.Form)
	// showSignIn must not return to the callback, whose code is spent.
	v.request.Form = url.Values{"next": {returnPath}}
	if err != nil {
		return err
	}
	userName, secret, err := s.Accounts.SignIn(v.ctx, claims)
	if err != nil {
		return err
	}
	v.setCookie(providerSessionCookie, Root, userName+":"+secret, accounts.SessionLifetime)
	v.redirectAfterSignIn()
	return nil
}

// endProviderSession deletes the cookie even if the revocation fails.
func (s *site) endProviderSession(v *visit) error {
	userName, secret, hasSession := strings.Cut(v.getCookie(providerSessionCookie), ":")
	if !hasSession {
		return nil
	}
	v.setCookie(providerSessionCookie, Root, "", -time.Second)
	caller, err := s.Accounts.AuthenticateSession(v.ctx, userName, secret)
	if err == nil {
		_, err = s.Accounts.RevokeToken(v.ctx, caller, caller.Name, caller.TokenID)
	}
	if code := api.GetCode(err); err != nil && code != api.CodeUnauthenticated {
		return api.Refusef(api.CodeUnavailable, "This browser is signed out, but revoking its session failed with code %q. Revoke it later on the page of your tokens.", code)
	}
	return nil
}
