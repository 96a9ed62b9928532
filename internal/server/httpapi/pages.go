package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"path"

	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/server/webui"
)

// listPageRoutes returns the routes of the web pages.
func (h *Handler) listPageRoutes() []route {
	pages := webui.New(webui.Config{
		Accounts: h.config.Accounts, Repo: h.config.Repo, Logger: h.config.Logger, Provider: h.config.Provider,
		Browse:    browse.New(h.config.Database, h.config.Objects.GetGitAndLFS()),
		GetStatus: h.config.Node.GetStatus, GetClusterStatus: h.config.GetClusterStatus, ListBacklogs: h.config.Objects.ListBacklogs,
	})
	servePage := func(call *exchange) error {
		// The body is read first, so that a slow client holds no rendering slot.
		request := call.request.WithContext(call.ctx)
		return call.readBody(call, maxSmallBodySize, nil, func(body []byte) error {
			request.Body = io.NopCloser(bytes.NewReader(body))
			return h.gates.rendering.run(call.ctx, func() error {
				pages.ServeHTTP(call, request)
				return nil
			})
		})
	}
	// A transfer lasts as long as its client needs, so it takes no rendering slot. Package browse limits its work.
	// The same holds for a wait for the identity provider, which package signin limits.
	serveTransfer := func(call *exchange) error {
		pages.ServeHTTP(call, call.request.WithContext(call.ctx))
		return nil
	}
	return []route{
		{webui.DownloadPattern, accessDelegated, h.gates.page, serveTransfer},
		{webui.PreviewPattern, accessDelegated, h.gates.page, serveTransfer},
		{webui.BeginPattern, accessDelegated, h.gates.page, serveTransfer},
		{webui.CallbackPattern, accessDelegated, h.gates.page, serveTransfer},
		{webui.Root, accessDelegated, h.gates.page, servePage},
		{"GET /{$}", accessDelegated, h.gates.page, adaptHandler(webui.NewRootRedirect(http.StatusFound))},
		// The redirect that http.ServeMux would add ignores X-Forwarded-Prefix.
		{"GET " + path.Clean(webui.Root), accessDelegated, h.gates.page, adaptHandler(webui.NewRootRedirect(http.StatusFound))},
	}
}
