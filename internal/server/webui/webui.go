// Package webui serves the pages below /ui/ for artists and leads.
//
// Pages are rendered on the server and have no scripts. Invariants:
//
//  1. A request without a session or Basic credentials gets only the sign-in form.
//  2. requireUser checks the read role before any handler of a repository, and package repo the role of each action.
//  3. Only a same-origin POST changes state, and the provider's callback, which needs the cookie of its flow.
//  4. Users' text reaches a page only through html/template.
//  5. A user's file is served only as an opaque attachment, or as a PNG that this server has encoded.
package webui

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"path"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/repo"
	"causal.example/causal/internal/server/signin"
	"causal.example/causal/internal/storage/state"
)

const (
	// Root is the path below which the pages are.
	Root = "/ui/"

	repositoryRoot = Root + "{repository}/"

	// maxFormSize is the limit on a posted form in bytes.
	maxFormSize = 128 << 10
)

// Config lists what the pages are built on.
type Config struct {
	Accounts *accounts.Service
	Repo     *repo.Services
	Browse   *browse.Service
	// Provider is nil without an identity provider.
	Provider  *signin.Provider
	GetStatus func() consensus.Status
	// GetClusterStatus is GetStatus, with a peer's view of the members if this replica has failed.
	GetClusterStatus func(context.Context) consensus.Status
	// ListBacklogs returns the LFS objects that each member that answers has yet to fetch, by name.
	ListBacklogs func(context.Context) map[string]lfssync.Backlog
	Logger       *slog.Logger
}

type site struct {
	Config
	sessions *sessionStore
}

// New returns the handler of all paths below Root.
func New(config Config) http.Handler {
	s := &site{Config: config, sessions: newSessionStore(config.GetStatus().Name)}
	mux := http.NewServeMux()
	for pattern, handle := range s.listRoutes() {
		mux.Handle(pattern, s.adaptHandler(s.requireUser(handle)))
	}
	mux.Handle("GET "+Root+"sign-in", NewRootRedirect(http.StatusSeeOther))
	mux.Handle("POST "+Root+"sign-in", s.adaptHandler(s.signIn))
	if s.Provider != nil {
		mux.Handle(BeginPattern, s.adaptHandler(s.beginProviderSignIn))
		mux.Handle(CallbackPattern, s.adaptHandler(s.completeProviderSignIn))
	}
	return http.MaxBytesHandler(http.NewCrossOriginProtection().Handler(mux), maxFormSize)
}

// NewRootRedirect returns a handler that redirects to Root with statusCode.
func NewRootRedirect(statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, getPathPrefix(request)+Root, statusCode)
	}
}

// getPathPrefix returns the escaped path at which a proxy mounts the server, without a trailing slash. It cannot name a host.
func getPathPrefix(request *http.Request) string {
	mount := url.URL{Path: path.Join("/", request.Header.Get("X-Forwarded-Prefix"))}
	return strings.TrimSuffix(mount.EscapedPath(), "/")
}

// listRoutes returns the handlers that need a user, by pattern.
func (s *site) listRoutes() map[string]func(*visit) error {
	return map[string]func(*visit) error{
		"GET " + Root + "{$}":                 s.showRepositories,
		"GET " + Root + "{repository}":        redirectToLocks,
		"GET " + repositoryRoot + "{$}":       redirectToLocks,
		"GET " + repositoryRoot + "files":     s.showFiles,
		DownloadPattern:                       s.downloadFile,
		PreviewPattern:                        s.showPreview,
		"GET " + repositoryRoot + "locks":     s.showLocks,
		"GET " + repositoryRoot + "chain":     s.showChain,
		"GET " + repositoryRoot + "unlanded":  s.showUnlandedHeads,
		"GET " + repositoryRoot + "contended": s.showContendedFiles,
		"GET " + repositoryRoot + "diverged":  s.showDivergedRefs,
		"GET " + repositoryRoot + "audit":     s.showAuditLog,
		"GET " + repositoryRoot + "replicas":  s.showReplicas,
		"GET " + repositoryRoot + "webhooks":  s.showWebhooks,
		"GET " + repositoryRoot + "release":   s.confirmRelease,
		"POST " + repositoryRoot + "release":  confirmAgainOnRefusal(s.releaseLocks, s.confirmRelease),
		"GET " + repositoryRoot + "retract":   s.confirmRetract,
		"POST " + repositoryRoot + "retract":  confirmAgainOnRefusal(s.retractLinks, s.confirmRetract),
		"GET " + tokensPath:                   s.showTokens,
		"POST " + tokensPath:                  confirmAgainOnRefusal(s.createToken, s.showTokens),
		"POST " + accountRoot + "revoke":      confirmAgainOnRefusal(s.revokeToken, s.showTokens),
		"GET " + DevicePath:                   confirmDevice,
		"POST " + DevicePath:                  confirmAgainOnRefusal(s.approveDevice, confirmDevice),
		"POST " + Root + "sign-out":           s.signOut,
		Root:                                  refuseUnknownPage,
	}
}

// visit is one request for a page.
type visit struct {
	ctx     context.Context
	writer  http.ResponseWriter
	request *http.Request
	// identity names the caller and, on a repository's page, the repository.
	identity evaluation.Request
	page     page
}

func (v *visit) getField(name string) string { return v.request.Form.Get(name) }

func (v *visit) getTrimmedField(name string) string { return strings.TrimSpace(v.getField(name)) }

// showRefusal makes the next render show a refusal above its content, with the refusal's status. It returns any other error.
func (v *visit) showRefusal(err error) error {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || refusal.Code == api.CodeUnauthenticated {
		return err
	}
	v.page.Problem, v.page.status = refusal.Message, refusal.Code.GetHTTPStatus()
	return nil
}

// redirectTo sends the browser to a page of the repository. queryPairs alternates names and values.
func (v *visit) redirectTo(pageName string, queryPairs ...string) {
	target := v.page.PathPrefix + Root + url.PathEscape(v.identity.Repository) + "/" + formatLink(pageName, queryPairs...)
	http.Redirect(v.writer, v.request, target, http.StatusSeeOther)
}

func (s *site) adaptHandler(handle func(*visit) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		v := &visit{ctx: request.Context(), writer: writer, request: request, page: page{Replica: s.GetStatus().Name}}
		v.page.PathPrefix = getPathPrefix(request)
		err := request.ParseForm()
		if err != nil {
			err = api.Refusef(api.CodeInvalid, "The form cannot be read: %v.", err)
		} else {
			err = handle(v)
		}
		if err != nil {
			s.showError(v, err)
		}
	}
}

func (s *site) requireUser(handle func(*visit) error) func(*visit) error {
	return func(v *visit) (err error) {
		if v.identity.Caller, err = s.authenticate(v); err != nil {
			return err
		}
		v.page.User = v.identity.Caller.Name
		if pathName := v.request.PathValue("repository"); pathName != "" {
			name := cmp.Or(api.ParseRepositoryName(pathName), pathName) // The name ".git" would otherwise be empty.
			if v.page.role, err = s.Accounts.Authorize(v.ctx, v.identity.Caller, name, state.RoleRead); err != nil {
				return err
			}
			v.identity.Repository, v.page.Repository = name, name
		}
		return handle(v)
	}
}

func (s *site) showError(v *visit, err error) {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal {
		if v.ctx.Err() == nil {
			s.Logger.Error("page failed", "path", v.request.URL.Path, "user", v.page.User, "error", err)
		}
		refusal = api.Refusef(api.CodeInternal, "This replica failed to build the page. Its log has the cause.")
	}
	v.page.Problem, v.page.status = "", refusal.Code.GetHTTPStatus()
	if refusal.Code == api.CodeUnauthenticated {
		err = s.showSignIn(v, refusal)
	} else {
		err = v.render("error", http.StatusText(v.page.status), struct{ Message, Reason string }{refusal.Message, v.request.PostForm.Get("reason")})
	}
	if err != nil {
		http.Error(v.writer, refusal.Message, v.page.status)
	}
}

func redirectToLocks(v *visit) error {
	v.redirectTo("locks")
	return nil
}

func refuseUnknownPage(v *visit) error {
	return api.Refusef(api.CodeNotFound, "There is no page at %.200s.", v.request.URL.Path)
}
