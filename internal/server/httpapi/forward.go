package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/diskspace"
)

// forwardedPrefix precedes the path of a client's request on the peer port.
const forwardedPrefix = "/v1/client"

const missingRevisionsPattern = "POST " + repositoryRoot + "/revisions/missing"

// forwardablePatterns are the routes that read Git objects and write nothing. A replica whose disk has no room for a
// repository's latest objects has a peer answer them, with the client's credentials. Lock requests and branch
// registrations are not among them, because only the client's replica may propose their commands: see locks.LockEvaluationPath.
var forwardablePatterns = map[string]bool{
	"GET " + gitRoot + "/info/refs":               true,
	"POST " + gitRoot + "/git-upload-pack":        true,
	"POST " + gitRoot + "/" + api.HistoryService:  true,
	"POST " + repositoryRoot + "/files/check":     true,
	"POST " + repositoryRoot + "/files/carry":     true,
	"POST " + repositoryRoot + "/files/positions": true,
	"POST " + repositoryRoot + "/files/merge":     true,
	"GET " + repositoryRoot + "/chain":            true,
	missingRevisionsPattern:                       true,
	"POST " + repositoryRoot + "/backup/pack":     true,
}

var errSubstituteFull = errors.New("its disk is full too")

// forwardedKey marks the context of a request from a peer, which is not forwarded again.
type forwardedKey struct{}

func (h *Handler) serveForwarded(writer http.ResponseWriter, request *http.Request) {
	ctx := context.WithValue(request.Context(), forwardedKey{}, true)
	http.StripPrefix(forwardedPrefix, h).ServeHTTP(writer, request.WithContext(ctx))
}

// findSubstitute returns the peer that must answer call, if any. Only this replica can judge a request that may
// have waited through its outage.
func (h *Handler) findSubstitute(call *exchange, row route) (_ peer.Address, isFound bool) {
	substitute, isFound := h.config.Objects.Git.FindSubstitute(call.repository)
	return substitute, isFound && forwardablePatterns[row.pattern] && call.ctx.Value(forwardedKey{}) == nil &&
		call.getParameter("service") != string(gitproto.ReceivePack) && !call.arrival.MayHaveWaited() && !h.readsProvisionalTips(call, row)
}

// readsProvisionalTips reports whether the reply to call depends on pushes that only this replica has.
func (h *Handler) readsProvisionalTips(call *exchange, row route) bool {
	return (call.dialect == dialectGit || row.pattern == missingRevisionsPattern) && h.config.Repo.Provisional.HasProvisionalTips(call.repository)
}

// handleOrForward also forwards a request with a small body whose own handler finds the disk full.
func (h *Handler) handleOrForward(call *exchange, row route) error {
	if substitute, isFound := h.findSubstitute(call, row); isFound {
		return h.forwardRequest(call, substitute)
	}
	h.announceEpoch(call)
	if call.ctx.Value(forwardedKey{}) != nil {
		err := row.handle(call)
		if diskspace.IsFull(err) && call.status == 0 {
			call.WriteHeader(http.StatusInsufficientStorage) // The forwarding replica asks its next peer.
			return nil
		}
		return err
	}
	if bodySize := call.request.ContentLength; !forwardablePatterns[row.pattern] || bodySize < 0 || bodySize > maxSmallBodySize {
		return row.handle(call)
	}
	var consumed bytes.Buffer
	body := call.request.Body
	call.request = call.request.WithContext(call.ctx) // net/http inspects the body of the original.
	call.request.Body = io.NopCloser(io.TeeReader(body, &consumed))
	err := row.handle(call)
	if !diskspace.IsFull(err) || call.status != 0 {
		return err
	}
	substitute, isFound := h.findSubstitute(call, row)
	if !isFound {
		return err
	}
	call.request.Body = io.NopCloser(io.MultiReader(&consumed, body))
	clear(call.Header())
	return h.forwardRequest(call, substitute)
}

// sendToSubstitute returns the response to call, and the last peer that it asked. It repeats the request at
// other peers, unless the body exceeds maxSmallBodySize.
func (h *Handler) sendToSubstitute(call *exchange, substitute peer.Address) (response *http.Response, _ peer.Address, err error) {
	send := func(address peer.Address, body io.Reader) error {
		request, err := peer.NewRequest(call.ctx, call.request.Method, forwardedPrefix+call.request.URL.RequestURI(), body)
		if err != nil {
			return err
		}
		request.Header, request.Host, request.ContentLength = call.request.Header.Clone(), call.request.Host, call.request.ContentLength
		response, err = h.config.Objects.Peers.SendPeerRequest(address, request) //nolint:bodyclose // forwardRequest closes it.
		if err == nil && response.StatusCode == http.StatusInsufficientStorage {
			return errors.Join(errSubstituteFull, response.Body.Close())
		}
		return err
	}
	body, err := io.ReadAll(io.LimitReader(call.request.Body, maxSmallBodySize+1))
	switch {
	case err != nil:
	case len(body) <= maxSmallBodySize:
		substitute, err = h.config.Objects.Git.TrySubstitutes(call.ctx, substitute, func(address peer.Address) error {
			return send(address, bytes.NewReader(body))
		})
	default:
		err = send(substitute, io.MultiReader(bytes.NewReader(body), call.request.Body))
	}
	return response, substitute, err
}

func (h *Handler) forwardRequest(call *exchange, substitute peer.Address) error {
	response, substitute, err := h.sendToSubstitute(call, substitute)
	if err != nil {
		h.config.Logger.Warn("cannot forward a request", "path", call.request.URL.Path, "to", substitute.Name, "error", err)
		return api.Refusef(api.CodeUnavailable, "The disk of replica %s is full, and replica %s did not answer for it. Run the command again.",
			h.config.Node.GetStatus().Name, substitute.Name)
	}
	defer response.Body.Close()
	if call.dialect == dialectGit {
		// After the barrier, the local state has every tip that the peer has listed.
		if err := h.config.Repo.Evaluator.Database.ReadBarrier(call.ctx); err != nil {
			return err
		}
		if err := h.config.Objects.Git.RecordUnstoredTips(call.ctx, call.repository); err != nil {
			return err
		}
	}
	maps.Copy(call.Header(), response.Header)
	call.WriteHeader(response.StatusCode)
	_, err = io.Copy(flushingWriter{call}, response.Body)
	return err
}
