package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/server/outage"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// idleTimeout limits one read of a request body or one write of a reply.
	idleTimeout = time.Minute
	// packTimeout replaces it in a push: Git sends the commands and then builds
	// the pack, which takes minutes for a first push of millions of objects.
	packTimeout = 30 * time.Minute
	// writeChunkSize is the largest write, so that a timeout limits stalls and not size.
	writeChunkSize = 256 << 10
	// bufferedReplySize is the size up to which net/http keeps a reply in memory, so that a write cannot block.
	bufferedReplySize = 2 << 10
	// maxDiscardedBodySize is the unread part of a body that net/http itself discards before a reply.
	maxDiscardedBodySize = 256 << 10
	// lingerTimeout limits how long the rest of a refused request's body is discarded.
	lingerTimeout = 30 * time.Second
)

// dialect is the family of a route, which decides the form of its errors.
type dialect int

const (
	dialectJSON dialect = iota
	dialectLFS
	dialectGit
)

// exchange is one request and its reply. It is the request's body as an
// io.Reader and its http.ResponseWriter, both with idle timeouts.
type exchange struct {
	ctx     context.Context
	request *http.Request
	dialect dialect

	// repository is the name in the path, if the route has one.
	repository string
	caller     state.Caller
	// baseRevision is the revision appended to the token, if any.
	baseRevision string
	sender       api.Sender
	arrival      outage.Arrival
	// hasAccount reports that ctx has an account of the budget.
	hasAccount bool

	writer       http.ResponseWriter
	controller   *http.ResponseController
	readTimeout  time.Duration
	writeTimeout time.Duration
	// status is 0 until the reply has begun.
	status           int
	writtenByteCount int
	// countReplyBytes may be nil.
	countReplyBytes func(byteCount float64)
	// pacer, unless it is nil, limits the rate of a reply from bufferedReplySize bytes on.
	pacer *pacer

	// isReading and readByteCount may be loaded while another goroutine reads the body.
	isReading     atomic.Bool
	readByteCount atomic.Int64
	readErr       error
	query         url.Values
}

func newExchange(writer http.ResponseWriter, request *http.Request, dialect dialect) *exchange {
	call := &exchange{
		ctx: request.Context(), request: request, dialect: dialect,
		repository: api.ParseRepositoryName(request.PathValue("repository")),
		writer:     writer, controller: http.NewResponseController(writer),
		readTimeout: idleTimeout, writeTimeout: idleTimeout,
	}
	if request.ContentLength == 0 {
		call.readErr = io.EOF
	}
	return call
}

// getParameter returns a query parameter, or "" if it is absent.
func (e *exchange) getParameter(name string) string {
	return e.getQuery().Get(name)
}

// getNumberParameter returns a query parameter, or 0 if it is absent.
func (e *exchange) getNumberParameter(name string) (uint64, error) {
	text := cmp.Or(e.getParameter(name), "0")
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Refusef(api.CodeInvalid, "Parameter %s is %.40q, which is not a non-negative integer.", name, text)
	}
	return number, nil
}

func (e *exchange) getQuery() url.Values {
	if e.query == nil {
		e.query = e.request.URL.Query()
	}
	return e.query
}

// Setting a deadline fails only on a closed connection, which the read or write
// then reports, so the methods below ignore that error.

// Read reads the request's body.
func (e *exchange) Read(buffer []byte) (byteCount int, err error) {
	if e.readErr != nil {
		return 0, e.readErr
	}
	if e.hasAccount {
		defer budget.Pause(e.ctx)()
	}
	_ = e.controller.SetReadDeadline(time.Now().Add(e.readTimeout))
	e.isReading.Store(true)
	defer e.isReading.Store(false)
	byteCount, e.readErr = e.request.Body.Read(buffer)
	_ = e.controller.SetReadDeadline(time.Time{})
	e.readByteCount.Add(int64(byteCount))
	return byteCount, e.readErr
}

// hasBrokenBody reports whether the client failed to send the whole body.
func (e *exchange) hasBrokenBody() bool { return e.readErr != nil && !errors.Is(e.readErr, io.EOF) }

// Header implements http.ResponseWriter.
func (e *exchange) Header() http.Header { return e.writer.Header() }

// WriteHeader implements http.ResponseWriter.
func (e *exchange) WriteHeader(status int) {
	e.status = status
	e.writer.WriteHeader(status)
}

// Write implements http.ResponseWriter.
func (e *exchange) Write(data []byte) (total int, err error) {
	if e.status == 0 {
		e.WriteHeader(http.StatusOK)
	}
	if e.hasAccount {
		defer budget.Pause(e.ctx)()
	}
	e.writtenByteCount += len(data)
	mayBlock := e.writtenByteCount >= bufferedReplySize
	for total < len(data) && err == nil {
		chunk := data[total:min(total+writeChunkSize, len(data))]
		if mayBlock {
			if err = e.pacer.waitForWrite(e.ctx, len(chunk)); err != nil {
				break
			}
			_ = e.controller.SetWriteDeadline(time.Now().Add(e.writeTimeout))
		}
		var byteCount int
		byteCount, err = e.writer.Write(chunk)
		total += byteCount
	}
	if mayBlock {
		_ = e.controller.SetWriteDeadline(time.Time{})
	}
	if e.countReplyBytes != nil {
		e.countReplyBytes(float64(total))
	}
	return total, err
}

// ReadFrom gives http.ServeContent larger writes than those of io.Copy.
func (e *exchange) ReadFrom(source io.Reader) (int64, error) {
	return blobstore.CopyBuffered(e, source)
}

// flush sends what has been written.
func (e *exchange) flush() error {
	if e.hasAccount {
		defer budget.Pause(e.ctx)()
	}
	_ = e.controller.SetWriteDeadline(time.Now().Add(e.writeTimeout))
	err := e.controller.Flush()
	_ = e.controller.SetWriteDeadline(time.Time{})
	return err
}

// hasLargeUnreadBody reports whether net/http would close the connection after the reply without reading the
// whole request. The kernel then resets it, and a client that is still sending loses the reply.
func (e *exchange) hasLargeUnreadBody() bool {
	if e.request.ProtoMajor != 1 || e.readErr != nil {
		return false
	}
	return e.request.ContentLength < 0 || e.request.ContentLength-e.readByteCount.Load() >= maxDiscardedBodySize
}

// writeAndLinger sends the complete reply that write writes, and then discards the request's
// body until it ends or the client, which has seen the reply, closes the connection.
func (e *exchange) writeAndLinger(write func()) {
	_ = e.controller.EnableFullDuplex()
	e.Header().Set("Connection", "close")
	if write(); e.flush() == nil {
		_ = e.controller.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, e.request.Body)
	}
}

// finish bounds what net/http does after the handler: it discards the unread
// part of the body and flushes the reply.
func (e *exchange) finish() {
	deadline := time.Now().Add(e.writeTimeout)
	if e.readErr == nil {
		_ = e.controller.SetReadDeadline(deadline)
	}
	_ = e.controller.SetWriteDeadline(deadline)
}

// setContentType also forbids caching and sniffing, since every reply is private.
func (e *exchange) setContentType(mediaType string) {
	header := e.Header()
	header["Content-Type"] = []string{mediaType}
	header["Cache-Control"] = noStoreValue
	header["X-Content-Type-Options"] = noSniffValue
}

var noStoreValue, noSniffValue = []string{"no-store"}, []string{"nosniff"}

// markStale tells the client whether the reply comes from a replica without a majority.
func (e *exchange) markStale(isStale bool) {
	if isStale {
		e.Header().Set(api.StaleHeader, "true")
	}
}

// negotiateGzip reports whether the client accepts gzip, and if so declares
// that the reply uses it.
func (e *exchange) negotiateGzip() bool {
	for offer := range strings.SplitSeq(e.request.Header.Get("Accept-Encoding"), ",") {
		coding, quality, hasQuality := strings.Cut(strings.ReplaceAll(offer, " ", ""), ";q=")
		if strings.EqualFold(coding, "gzip") && (!hasQuality || strings.Trim(quality, "0.") != "") {
			e.Header().Set("Content-Encoding", "gzip")
			return true
		}
	}
	return false
}
