// Package protocol speaks the Git LFS locking API and Git smart HTTP as stock
// clients do, at a fraction of their cost.
//
// A load driver must be much cheaper than the server that it measures, so a
// request runs on the caller's goroutine over a pooled HTTP/1.1 connection,
// without net/http's two goroutines per connection. Every call is one attempt.
// Its error wraps an *api.Refusal unless the reply was malformed: a failure to
// connect is api.CodeUnavailable, and a lost reply is api.CodeOutcomeUnknown.
package protocol

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/latency"
)

const (
	// These bound the requests in flight over all endpoints of a cluster, below common limits on open
	// files. Further requests wait. Locks and releases have their own, so slow fetches cannot delay them.
	maxLockConnectionCount  = 8_000
	maxOtherConnectionCount = 3_000

	dialTimeout = 3 * time.Second
	// DefaultTimeout is the time after which git-lfs abandons a lock request.
	DefaultTimeout = 30 * time.Second
	// idleTimeout is below the time after which servers close an idle connection.
	idleTimeout    = 20 * time.Second
	maxRefusalSize = 1 << 20
)

// replyBuffers hold small replies. Those of megabytes go through request.readStream, so that a backlog needs no memory.
var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// User is a login with its token.
type User struct {
	Name, Token   string
	authorization string
	// hasOwnConnection reserves a connection to each endpoint. Only concurrent requests borrow shared ones.
	hasOwnConnection bool
}

// NewUser returns a user who authenticates with HTTP Basic.
func NewUser(name, token string) *User {
	credentials := base64.StdEncoding.EncodeToString([]byte(name + ":" + token))
	return &User{Name: name, Token: token, authorization: "Authorization: Basic " + credentials + "\r\n"}
}

// WithOwnConnection returns the same login as a client with a connection of its own.
func (u User) WithOwnConnection() *User {
	u.hasOwnConnection = true
	return &u
}

// Endpoint is one repository at one server. It is safe for concurrent use.
type Endpoint struct {
	gitURL                *url.URL
	lockSlots, otherSlots chan struct{}
	lockTimes             atomic.Pointer[AttemptTimes]

	mutex           sync.Mutex
	idleConnections []*connection
	// ownConnections has the idle connection of each user with hasOwnConnection, or nil while it is in use.
	ownConnections map[*User]*connection
}

// AttemptTimes divides the duration of each attempt.
type AttemptTimes struct {
	// ConnectionWait is spent in the driver, before the request is sent. ReplyWait is the rest.
	ConnectionWait, ReplyWait latency.Histogram
}

// TimeLockAttempts adds the later attempts of locks and releases to times.
func (e *Endpoint) TimeLockAttempts(times *AttemptTimes) { e.lockTimes.Store(times) }

type connection struct {
	net.Conn
	reader   *bufio.Reader
	buffer   []byte
	lastUsed time.Time
}

// NewEndpoint returns the endpoint with a URL such as "http://127.0.0.1:7400/game.git".
// It is one of endpointCount that share the limit on connections.
func NewEndpoint(gitURL string, endpointCount int) (*Endpoint, error) {
	parsed, err := url.Parse(gitURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Port() == "" {
		return nil, fmt.Errorf("repository URL %q is not of the form http[s]://HOST:PORT/PATH", gitURL)
	}
	return &Endpoint{
		gitURL: parsed, ownConnections: map[*User]*connection{},
		lockSlots:  make(chan struct{}, maxLockConnectionCount/endpointCount),
		otherSlots: make(chan struct{}, maxOtherConnectionCount/endpointCount),
	}, nil
}

// GetGitURL returns the repository's URL.
func (e *Endpoint) GetGitURL() string { return e.gitURL.String() }

// Close closes the idle connections. The endpoint remains usable.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	closed := slices.AppendSeq(e.idleConnections, maps.Values(e.ownConnections))
	e.idleConnections = nil
	clear(e.ownConnections)
	e.mutex.Unlock()
	for _, idle := range closed {
		if idle != nil {
			_ = idle.Close()
		}
	}
}

// takeIdleConnection returns nil if there is none that user may use.
func (e *Endpoint) takeIdleConnection(user *User) *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	idle, isKnownUser := e.ownConnections[user]
	if user.hasOwnConnection {
		e.ownConnections[user] = nil
		if idle != nil || !isKnownUser {
			return idle
		}
	}
	if last := len(e.idleConnections) - 1; last >= 0 {
		idle, e.idleConnections = e.idleConnections[last], e.idleConnections[:last]
	}
	return idle
}

func (e *Endpoint) acquireConnection(user *User) (*connection, error) {
	for {
		idle := e.takeIdleConnection(user)
		if idle == nil {
			return e.connect()
		}
		if time.Since(idle.lastUsed) < idleTimeout {
			return idle, nil
		}
		_ = idle.Close()
	}
}

func (e *Endpoint) returnConnection(user *User, conn *connection) {
	conn.lastUsed = time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if user.hasOwnConnection && e.ownConnections[user] == nil {
		e.ownConnections[user] = conn
	} else {
		e.idleConnections = append(e.idleConnections, conn)
	}
}

func (e *Endpoint) connect() (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.Dial
	if e.gitURL.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer}).Dial
	}
	socket, err := dial("tcp", e.gitURL.Host)
	if err != nil {
		return nil, api.Refusef(api.CodeUnavailable, "connect: %v", err)
	}
	return &connection{Conn: socket, reader: bufio.NewReader(socket)}, nil
}

// request is one HTTP request. It is a POST if it has a body.
type request struct {
	user *User
	// path follows the repository's URL, unless isPathAbsolute.
	path           string
	isPathAbsolute bool
	// headers holds complete header lines.
	headers   string
	requestID string
	body      []byte
	// bulkBody follows body, and is not copied.
	bulkBody [][]byte
	timeout  time.Duration
	// isReplyLarge asks for gzip, as stock clients do.
	isReplyLarge bool
	// readStream, if set, consumes the start of a successful reply, decompressed. The rest is discarded.
	readStream func(io.Reader) error
}

func (e *Endpoint) appendHead(buffer []byte, request *request) []byte {
	method, pathPrefix := "GET ", e.gitURL.Path
	if request.isPathAbsolute {
		pathPrefix = ""
	}
	if request.body != nil {
		method = "POST "
	}
	for _, part := range []string{
		method, pathPrefix, request.path, " HTTP/1.1\r\nHost: ", e.gitURL.Host, "\r\n", request.user.authorization, request.headers,
	} {
		buffer = append(buffer, part...)
	}
	if request.isReplyLarge {
		buffer = append(buffer, acceptGzipHeader...)
	}
	if request.requestID != "" {
		buffer = append(append(append(buffer, api.RequestIDHeader+": "...), request.requestID...), "\r\n"...)
	}
	if request.body != nil {
		length := len(request.body)
		for _, part := range request.bulkBody {
			length += len(part)
		}
		buffer = append(strconv.AppendInt(append(buffer, "Content-Length: "...), int64(length), 10), "\r\n"...)
	}
	return append(buffer, "\r\n"...)
}

// exchange sends request and passes the whole body of a successful reply to
// parseReply, which must not keep it.
func (e *Endpoint) exchange(request *request, parseReply func(header http.Header, body []byte) error) error {
	var times *AttemptTimes
	slots, start := e.otherSlots, time.Now()
	if request.body != nil && strings.Contains(request.path, "/locks") {
		slots, times = e.lockSlots, e.lockTimes.Load()
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	if times != nil {
		sendTime := time.Now()
		times.ConnectionWait.Add(sendTime.Sub(start))
		defer func() { times.ReplyWait.Add(time.Since(sendTime)) }()
	}
	conn, err := e.acquireConnection(request.user)
	if err != nil {
		return err
	}
	body := replyBuffers.Get().(*bytes.Buffer)
	defer replyBuffers.Put(body)
	body.Reset()
	response, err := e.roundTrip(conn, request, body) //nolint:bodyclose // roundTrip has read the body.
	if err != nil {
		_ = conn.Close()
		e.Close() // The other connections to a server that crashed are dead too.
		unknown := api.Refusef(api.CodeOutcomeUnknown, "%s, %s: %v", e.gitURL.Host, request.path, err)
		if os.IsTimeout(err) {
			return unknown
		}
		return fmt.Errorf("%w: %w", ErrConnectionLost, unknown)
	}
	if response.Close {
		_ = conn.Close()
	} else {
		e.returnConnection(request.user, conn)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return parseRefusal(response.StatusCode, body.Bytes())
	}
	return parseReply(response.Header, body.Bytes())
}

// sendRequest returns the reply with its body unread.
func (e *Endpoint) sendRequest(conn *connection, request *request) (*http.Response, error) {
	if err := conn.SetDeadline(time.Now().Add(max(request.timeout, DefaultTimeout))); err != nil {
		return nil, err
	}
	conn.buffer = append(e.appendHead(conn.buffer[:0], request), request.body...)
	parts := net.Buffers(slices.Concat([][]byte{conn.buffer}, request.bulkBody))
	_, writeErr := parts.WriteTo(conn.Conn)
	// A server may refuse a large request without reading all of it.
	response, err := http.ReadResponse(conn.reader, nil)
	if err != nil {
		return nil, err
	}
	response.Close = response.Close || writeErr != nil
	return response, nil
}

func (e *Endpoint) roundTrip(conn *connection, request *request, body io.ReaderFrom) (*http.Response, error) {
	response, err := e.sendRequest(conn, request)
	if err != nil {
		return nil, err
	}
	content := io.Reader(response.Body)
	if request.isReplyLarge {
		if content, err = decompressBody(response); err != nil {
			return nil, err
		}
	}
	if request.readStream == nil || response.StatusCode != http.StatusOK {
		_, err = body.ReadFrom(content)
		return response, err
	}
	if err := request.readStream(content); err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response, err
}

const acceptGzipHeader = "Accept-Encoding: gzip\r\n"

func decompressBody(response *http.Response) (io.Reader, error) {
	if response.Header.Get("Content-Encoding") != "gzip" {
		return response.Body, nil
	}
	return newGzipReader(response.Body)
}

// parseRefusal decodes an error reply. Other Git LFS servers send no code, and Git routes send text.
func parseRefusal(status int, body []byte) error {
	refusal := &api.Refusal{}
	if json.Unmarshal(body, refusal) != nil {
		refusal.Message = fmt.Sprintf("HTTP %d: %s", status, body[:min(len(body), maxRefusalSize)])
	}
	switch {
	case refusal.Code != "":
	case refusal.Lock != nil:
		refusal.Code = api.CodeHeld
	case status == http.StatusNotFound:
		refusal.Code = api.CodeNotFound
	case status == http.StatusServiceUnavailable:
		refusal.Code = api.CodeOutcomeUnknown
	default:
		refusal.Code = api.CodeInternal
	}
	return refusal
}
