package webui

import (
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/signin"
	"causal.example/causal/internal/storage/state"
)

const maxSessions = 20_000

var errNotSignedIn = api.Refusef(api.CodeUnauthenticated, "Sign in with your user name and token.")

// credentials are checked on every request, so revoking a token ends its sessions.
type credentials struct{ userName, token string }

// sessionStore has the sessions of sign-ins with a token, which need no majority. It is in memory.
// The cookie holds a random id and never the token,
// because a browser sends cookies to every port of a host.
type sessionStore struct {
	cookieName string
	byID       memcache.Cache[string, credentials]
}

func newSessionStore(replicaName string) *sessionStore {
	return &sessionStore{
		cookieName: "causal-session-" + replicaName,
		byID: otter.Must(&otter.Options[string, credentials]{
			MaximumSize: maxSessions, ExpiryCalculator: otter.ExpiryWriting[string, credentials](accounts.SessionLifetime),
		}),
	}
}

// getCookie returns "" if the request has no such cookie.
func (v *visit) getCookie(name string) string {
	cookie, err := v.request.Cookie(name)
	if err != nil {
		return ""
	}
	return cookie.Value
}

// setCookie stores value for the pages below path. A negative lifetime deletes the cookie.
func (v *visit) setCookie(name, path, value string, lifetime time.Duration) {
	http.SetCookie(v.writer, &http.Cookie{
		Name: name, Value: value, Path: v.page.PathPrefix + path, MaxAge: int(lifetime.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode,
		Secure: v.request.TLS != nil || v.request.Header.Get("X-Forwarded-Proto") == "https",
	})
}

func (s *site) authenticate(v *visit) (state.Caller, error) {
	if userName, secret, hasSession := strings.Cut(v.getCookie(providerSessionCookie), ":"); hasSession {
		v.page.HasSession = true
		return s.Accounts.AuthenticateSession(v.ctx, userName, secret)
	}
	presented, isPresent := s.sessions.byID.GetIfPresent(v.getCookie(s.sessions.cookieName))
	if v.page.HasSession = isPresent; !isPresent {
		presented.userName, presented.token, isPresent = v.request.BasicAuth()
	}
	if !isPresent {
		return state.Caller{}, errNotSignedIn
	}
	caller, _, err := s.Accounts.Authenticate(v.ctx, presented.userName, presented.token)
	return caller, err
}

// showSignIn answers 401 at the requested address, to which signing in returns.
func (s *site) showSignIn(v *visit, cause *api.Refusal) error {
	// A browser would cover the form with its own dialog.
	if !strings.Contains(v.request.Header.Get("Accept"), "text/html") {
		v.writer.Header().Set("WWW-Authenticate", `Basic realm="causal", charset="UTF-8"`)
	}
	form := struct{ Next, User, Problem, ProviderLink string }{Next: v.getField("next"), User: v.request.PostForm.Get("user")}
	if v.request.Method == http.MethodGet && v.request.URL.Path != signin.CallbackPath {
		form.Next = v.request.URL.RequestURI()
	} else if v.request.PathValue("repository") != "" {
		// The fields of a confirmation are also the parameters of its page.
		form.Next = v.request.URL.EscapedPath() + "?" + v.request.PostForm.Encode()
		form.Problem = "Your session has ended, so nothing was changed. Sign in, and confirm again."
	}
	if cause != errNotSignedIn {
		form.Problem = cause.Message
	}
	form.ProviderLink = s.formatProviderLink(form.Next)
	v.page.User, v.page.Repository, v.page.HasSession = "", "", false
	return v.render("signin", "Sign in", form)
}

func (s *site) signIn(v *visit) error {
	// A pasted token often has white space around it.
	token, _ := api.SplitPassword(strings.TrimSpace(v.request.PostForm.Get("token")))
	caller, _, err := s.Accounts.Authenticate(v.ctx, strings.TrimSpace(v.request.PostForm.Get("user")), token)
	if err != nil {
		return err
	}
	id := rand.Text()
	s.sessions.byID.Set(id, credentials{strings.Clone(caller.Name), strings.Clone(token)})
	v.setCookie(s.sessions.cookieName, Root, id, accounts.SessionLifetime)
	if v.getCookie(providerSessionCookie) != "" { // It would take precedence.
		v.setCookie(providerSessionCookie, Root, "", -time.Second)
	}
	v.redirectAfterSignIn()
	return nil
}

// redirectAfterSignIn sends the browser to the field "next", if that is one of the pages.
func (v *visit) redirectAfterSignIn() {
	next := v.getField("next")
	if !strings.HasPrefix(next, Root) || strings.ContainsAny(next, "\\\t\r\n") {
		next = Root
	}
	http.Redirect(v.writer, v.request, v.page.PathPrefix+next, http.StatusSeeOther)
}

func (s *site) signOut(v *visit) error {
	s.sessions.byID.Invalidate(v.getCookie(s.sessions.cookieName))
	v.setCookie(s.sessions.cookieName, Root, "", -time.Second)
	if err := s.endProviderSession(v); err != nil {
		return err
	}
	http.Redirect(v.writer, v.request, v.page.PathPrefix+Root, http.StatusSeeOther)
	return nil
}
