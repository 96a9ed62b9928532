package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
)

// statusClientClosed is the status that metrics record for a client that left.
const statusClientClosed = 499

// publicErrors lists the errors of other packages whose text is safe to show.
var publicErrors = []struct {
	target error
	code   api.Code
}{
	{gitproto.ErrMalformed, api.CodeInvalid},
	{gitproto.ErrTooLarge, api.CodeTooLarge},
	{gitstore.ErrInvalid, api.CodeInvalid},
	{gitstore.ErrMissingObject, api.CodeMissingObject},
	{blobstore.ErrInvalidContent, api.CodeInvalid},
	{blobcodec.ErrMalformed, api.CodeInvalid},
	{blobstore.ErrPrefixMissing, api.CodeConflict},
	{lfswire.ErrBusy, api.CodeConflict},
	{blobstore.ErrNotFound, api.CodeNotFound},
	{blobstore.ErrNoConditionalPut, api.CodeUnavailable},
	{peerset.ErrUnavailable, api.CodeUnavailable},
}

// convertError returns what the client is told about err. It logs an
// unexpected error, whose text may contain server paths.
func (h *Handler) convertError(call *exchange, err error) *api.Refusal {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		return refusal
	}
	if call.hasBrokenBody() {
		return api.Refusef(api.CodeInvalid, "The request's body is incomplete after %d bytes. Nothing was changed.", call.readByteCount.Load())
	}
	for _, public := range publicErrors {
		if errors.Is(err, public.target) {
			return api.Refusef(public.code, "%v", err)
		}
	}
	if call.ctx.Err() == nil {
		h.config.Logger.Error("request failed",
			"method", call.request.Method, "path", call.request.URL.Path, "user", call.caller.Name, "error", err)
	}
	replicaName := h.config.Node.GetStatus().Name
	if diskspace.IsFull(err) {
		return api.Refusef(api.CodeUnavailable, "The disk of replica %s"+api.DiskFullSuffix, replicaName)
	}
	if errors.Is(err, blobstore.ErrUnavailable) {
		return api.Refusef(api.CodeUnavailable, "The S3 bucket of replica %s is unavailable. Tell an admin, and use another replica meanwhile.", replicaName)
	}
	return api.Refusef(api.CodeInternal, "Replica %s failed to serve the request. Its log has the cause.", replicaName)
}

func (h *Handler) writeError(call *exchange, err error) {
	refusal := *h.convertError(call, err)
	if call.status != 0 {
		// Only a broken connection tells the client that the reply is incomplete.
		panic(http.ErrAbortHandler)
	}
	status := refusal.Code.GetHTTPStatus()
	if errors.Is(call.ctx.Err(), context.Canceled) {
		status = statusClientClosed
	}
	header := call.Header()
	header.Del("Content-Encoding")
	if refusal.RetryAfterSeconds > 0 {
		header.Set("Retry-After", strconv.Itoa(refusal.RetryAfterSeconds))
		// git-lfs waits for that time only after a 429, and only in transfers. Its lock commands would hide the message.
		if call.dialect == dialectLFS && strings.Contains(call.request.Pattern, "/objects/") {
			status = http.StatusTooManyRequests
		}
	}
	if status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", `Basic realm="causal", charset="UTF-8"`)
		if call.dialect == dialectLFS {
			header.Set("LFS-Authenticate", `Basic realm="causal"`)
		}
	}
	// Git and Git LFS print the message to a terminal as it is.
	refusal.Message = call.renderMessage(refusal.Message)
	write := func() { call.writeRefusal(status, &refusal) }
	if call.hasLargeUnreadBody() {
		call.writeAndLinger(write)
	} else {
		write()
	}
}

// writeRefusal ignores a failure, which means that the client is gone.
func (e *exchange) writeRefusal(status int, refusal *api.Refusal) {
	if e.dialect != dialectGit {
		_ = e.writeJSON(status, refusal)
		return
	}
	e.setContentType("text/plain; charset=utf-8")
	e.Header().Set("Content-Length", strconv.Itoa(len(refusal.Message)+1))
	e.WriteHeader(status)
	_, _ = io.WriteString(e, refusal.Message+"\n")
}
