package httpapi

import (
	"context"
	"io"
	"maps"
	"net/http"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus/peer"
	"causal.example/causal/internal/git/gitproto"
)

// forwardedPrefix precedes the path of a client's request on the peer port.
const forwardedPrefix = "/v1/client"

// forwardablePatterns are the routes that read Git objects and store none. A replica whose disk has no room for a
// repository's latest objects has a peer answer them, with the client's credentials.
var forwardablePatterns = map[string]bool{
	"GET " + gitRoot + "/info/refs":                 true,
	"POST " + gitRoot + "/git-upload-pack":          true,
	"POST " + gitRoot + "/" + api.HistoryService:    true,
	"POST " + lfsRoot + "/locks":                    true,
	"POST " + repositoryRoot + "/locks":             true,
	"POST " + repositoryRoot + "/locks/queue":       true,
	"POST " + repositoryRoot + "/files/check":       true,
	"POST " + repositoryRoot + "/files/carry":       true,
	"POST " + repositoryRoot + "/files/positions":   true,
	"POST " + repositoryRoot + "/files/merge":       true,
	"GET " + repositoryRoot + "/chain":              true,
	"POST " + repositoryRoot + "/branches":          true,
	"POST " + repositoryRoot + "/revisions/missing": true,
	"POST " + repositoryRoot + "/backup/pack":       true,
}

// forwardedKey marks the context of a request from a peer, which is not forwarded again.
type forwardedKey struct{}

func (h *Handler) serveForwarded(writer http.ResponseWriter, request *http.Request) {
	ctx := context.WithValue(request.Context(), forwardedKey{}, true)
	http.StripPrefix(forwardedPrefix, h).ServeHTTP(writer, request.WithContext(ctx))
}

// findSubstitute returns the peer that must answer call, if any. Only this replica can judge a request that may
// have waited through its outage.
func (h *Handler) findSubstitute(call *exchange, row route) (_ peer.Address, isFound bool) {
	substitute, isFound := h.config.Objects.FindSubstitute(call.repository)
	return substitute, isFound && forwardablePatterns[row.pattern] && call.ctx.Value(forwardedKey{}) == nil &&
		call.getParameter("service") != string(gitproto.ReceivePack) && !call.arrival.MayHaveWaited()
}

func (h *Handler) forwardRequest(call *exchange, substitute peer.Address) error {
	request, err := peer.NewRequest(call.ctx, call.request.Method, forwardedPrefix+call.request.URL.RequestURI(), call.request.Body)
	if err != nil {
		return err
	}
	request.Header, request.Host, request.ContentLength = call.request.Header.Clone(), call.request.Host, call.request.ContentLength
	response, err := h.config.Objects.SendPeerRequest(substitute, request)
	if err != nil {
		h.config.Logger.Warn("cannot forward a request", "path", call.request.URL.Path, "to", substitute.Name, "error", err)
		return api.Refusef(api.CodeOutcomeUnknown,
			"The disk of replica %s is full, and replica %s did not answer for it. The request may or may not have taken effect.",
			h.config.Node.GetStatus().Name, substitute.Name)
	}
	defer response.Body.Close()
	maps.Copy(call.Header(), response.Header)
	call.WriteHeader(response.StatusCode)
	_, err = io.Copy(flushingWriter{call}, response.Body)
	return err
}
