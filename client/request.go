package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/timing"
)

const (
	// MaxReplySize is the limit in bytes on one JSON reply or feed event.
	MaxReplySize = 512 << 20

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	jsonMediaType = "application/json"
)

// TransportError reports that no complete reply arrived. It wraps its cause and
// a refusal with api.CodeOutcomeUnknown or api.CodeUnavailable.
type TransportError struct {
	Cause error
	// IsOutcomeUnknown reports a write that may have reached the replica.
	IsOutcomeUnknown bool
}

// Error describes the cause and the outcome.
func (e *TransportError) Error() string {
	if e.IsOutcomeUnknown {
		return "the server did not reply, so the request may or may not have taken effect: " + e.Cause.Error()
	}
	if errors.Is(e.Cause, errIncompleteDownload) {
		return e.Cause.Error()
	}
	if certificate := findExpiredCertificate(e.Cause); certificate != nil {
		return fmt.Sprintf("the server's TLS certificate expired at %s; ask an admin to renew it, unless this computer's clock (%s) is wrong: %v",
			certificate.NotAfter.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339), e.Cause)
	}
	return "cannot reach the server: " + e.Cause.Error()
}

// IsCertificateExpired reports whether err comes from a replica that answered with an expired TLS certificate.
func IsCertificateExpired(err error) bool { return findExpiredCertificate(err) != nil }

func findExpiredCertificate(err error) *x509.Certificate {
	// x509.Expired also covers a certificate that is not valid yet.
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && time.Now().After(invalid.Cert.NotAfter) {
		return invalid.Cert
	}
	return nil
}

// Unwrap returns the refusal and the cause.
func (e *TransportError) Unwrap() []error {
	code := api.CodeUnavailable
	if e.IsOutcomeUnknown {
		code = api.CodeOutcomeUnknown
	}
	return []error{&api.Refusal{Code: code, Message: e.Error()}, e.Cause}
}

// IsRetryable reports whether err is a failure of a replica or of the network,
// as opposed to a decision about the request.
func IsRetryable(err error) bool {
	return api.GetCode(err).GetHTTPStatus() == http.StatusServiceUnavailable
}

type requestIDKey struct{}

// WithRequestID makes writes under the returned context carry requestID, so
// that the caller can repeat a write whose outcome is unknown.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, requestID)
}

// call is one request, which may take several attempts.
type call struct {
	method    string
	path      string
	mediaType string
	// input is encoded as the JSON body, unless it is nil.
	input   any
	isWrite bool
	// extraTimeout is added to Config.AttemptTimeout.
	extraTimeout time.Duration
	// maxReplySize defaults to MaxReplySize.
	maxReplySize int64
}

// read performs a GET request and decodes its JSON reply.
func read[Reply any](ctx context.Context, c *Client, path string) (Reply, bool, error) {
	return exchange[Reply](ctx, c, call{method: http.MethodGet, path: path})
}

// write performs a request that may change state and decodes its JSON reply.
func write[Reply any](ctx context.Context, c *Client, method, path string, input any) (Reply, error) {
	reply, _, err := exchange[Reply](ctx, c, call{method: method, path: path, input: input, isWrite: true})
	return reply, err
}

// exchange performs request, and repeats it at a replica with a majority if the reply is stale.
func exchange[Reply any](ctx context.Context, c *Client, request call) (reply Reply, isStale bool, err error) {
	reply, isStale, err = exchangeOnce[Reply](ctx, c, request)
	if isStale && c.preferMajority(ctx) {
		return exchangeOnce[Reply](ctx, c, request)
	}
	return reply, isStale, err
}

func exchangeOnce[Reply any](ctx context.Context, c *Client, request call) (reply Reply, isStale bool, err error) {
	err = c.perform(ctx, request, func(response *http.Response) error {
		defer func() { _ = response.Body.Close() }()
		var decoded Reply
		err := decodeBody(response.Body, cmp.Or(request.maxReplySize, MaxReplySize), &decoded)
		if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok && !request.isWrite {
			return api.Refusef(api.CodeTooLarge, "the reply has more than %d bytes", tooLarge.Limit)
		}
		if err != nil {
			return &TransportError{Cause: err, IsOutcomeUnknown: request.isWrite}
		}
		reply, isStale = decoded, response.Header.Get(api.StaleHeader) == "true"
		return nil
	})
	return reply, isStale, err
}

func decodeBody(body io.ReadCloser, maxSize int64, output any) error {
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, body, maxSize))
	if err != nil {
		return err
	}
	return api.UnmarshalJSON(encoded, output)
}

// perform runs request with failover. consume receives each successful
// response and owns its body.
func (c *Client) perform(ctx context.Context, request call, consume func(*http.Response) error) error {
	var body []byte
	if request.input != nil {
		var err error
		if body, err = api.MarshalJSON(request.input); err != nil {
			return api.Refusef(api.CodeInvalid, "encode request: %v", err)
		}
	}
	requestID, _ := ctx.Value(requestIDKey{}).(string)
	if requestID == "" && (len(c.config.ReplicaURLs) > 1 || c.config.RetryTimeout > 0 || c.config.OverloadTimeout > 0) {
		requestID = rand.Text()
	}
	var timeout time.Duration
	if c.config.AttemptTimeout > 0 {
		timeout = c.config.AttemptTimeout + request.extraTimeout
	}
	isRepeated := false
	return c.failOver(ctx, func(replicaURL string, hasFallback bool) (err error) {
		defer func() { isRepeated = isRepeated || api.GetCode(err) == api.CodeOutcomeUnknown }()
		httpRequest, err := http.NewRequestWithContext(ctx, request.method, replicaURL+request.path, bytes.NewReader(body))
		if err != nil {
			return api.Refusef(api.CodeInvalid, "build request: %v", err)
		}
		mediaType := cmp.Or(request.mediaType, jsonMediaType)
		httpRequest.Header.Set("Accept", mediaType)
		if body != nil {
			httpRequest.Header.Set("Content-Type", mediaType)
		}
		if request.isWrite && requestID != "" {
			httpRequest.Header.Set(api.RequestIDHeader, requestID)
		}
		if hasFallback {
			httpRequest.Header.Set(api.FallbackHeader, "true")
		}
		if isRepeated {
			httpRequest.Header.Set(api.RepeatHeader, "true")
		}
		if c.config.WorkingCopy.ID != "" {
			sender := api.Sender{WorkingCopy: c.config.WorkingCopy, UnixMicroseconds: time.Now().UnixMicro()}
			httpRequest.Header.Set(api.WorkingCopyHeader, sender.Encode())
		}
		httpRequest.SetBasicAuth(c.config.User, c.config.Token)
		return c.sendOnce(replicaURL, httpRequest, request.isWrite, timeout, consume)
	})
}

// sendOnce makes one attempt. consume receives a successful response and owns its body.
func (c *Client) sendOnce(
	replicaURL string, request *http.Request, isWrite bool, headerTimeout time.Duration, consume func(*http.Response) error,
) error {
	if c.config.ProbeTimeout > 0 && len(c.config.ReplicaURLs) > 1 {
		return c.sendWhileProbing(replicaURL, request, isWrite, headerTimeout, consume)
	}
	response, err := c.send(request, isWrite, headerTimeout) //nolint:bodyclose // consume owns the body.
	if err != nil {
		return err
	}
	return consume(response)
}

// failOver calls attempt for one replica after another until it succeeds or
// gets a final refusal. Otherwise it returns the most significant failure.
func (c *Client) failOver(ctx context.Context, attempt func(replicaURL string, hasFallback bool) error) error {
	start := time.Now()
	var failure error
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		timeout, roundDelay := c.config.RetryTimeout, delay
		for index, err := range c.attemptReplicas(attempt) {
			if !IsRetryable(err) {
				c.preferredIndex.Store(index)
				if err != nil && api.GetCode(failure) == api.CodeOutcomeUnknown && !isFinal(err) {
					return failure
				}
				return err
			}
			if failure == nil || rankFailure(err) > rankFailure(failure) {
				failure = err
			}
			if retryDelay := api.GetRetryDelay(err); retryDelay > 0 {
				timeout, roundDelay = max(timeout, c.config.OverloadTimeout), max(roundDelay, retryDelay)
			}
			if ctx.Err() != nil {
				return failure
			}
		}
		if time.Since(start)+roundDelay > timeout || !timing.Sleep(ctx, roundDelay) {
			return failure
		}
	}
}

// attemptReplicas yields each replica's index and the result of its attempt, starting at the preferred one.
// A degraded replica gets a second attempt, without hasFallback, after all others, and only that result is yielded.
func (c *Client) attemptReplicas(attempt func(replicaURL string, hasFallback bool) error) iter.Seq2[int64, error] {
	return func(yield func(int64, error) bool) {
		firstIndex, replicaCount := c.preferredIndex.Load(), int64(len(c.config.ReplicaURLs))
		var degradedIndexes []int64
		for offset := range replicaCount {
			index, hasFallback := (firstIndex+offset)%replicaCount, replicaCount > 1
			if err := attempt(c.config.ReplicaURLs[index], hasFallback); hasFallback && api.IsDegraded(err) {
				degradedIndexes = append(degradedIndexes, index)
			} else if !yield(index, err) {
				return
			}
		}
		for _, index := range degradedIndexes {
			if !yield(index, attempt(c.config.ReplicaURLs[index], false)) {
				return
			}
		}
	}
}

// isFinal reports a refusal that settles an earlier attempt's unknown outcome.
// After any other refusal, that attempt may still take effect.
func isFinal(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	return isRefusal && refusal.IsFinal
}

// rankFailure orders retryable errors. An unknown outcome must never be hidden
// by a later attempt, and a replica's reply or certificate says more than a failed connection.
func rankFailure(err error) int {
	if api.GetCode(err) == api.CodeOutcomeUnknown {
		return 2
	}
	if _, isTransport := errors.AsType[*TransportError](err); isTransport && !IsCertificateExpired(err) {
		return 0
	}
	return 1
}

// send makes one attempt and returns a response with a 2xx status. A nonzero
// headerTimeout limits the wait for the response headers.
func (c *Client) send(request *http.Request, isWrite bool, headerTimeout time.Duration) (*http.Response, error) {
	var isConnected atomic.Bool
	ctx, cancel := context.WithCancelCause(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	}))
	if headerTimeout > 0 {
		timer := time.AfterFunc(headerTimeout, func() { cancel(fmt.Errorf("no response within %v", headerTimeout)) })
		defer timer.Stop()
	}
	response, err := c.config.HTTPClient.Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, &TransportError{Cause: err, IsOutcomeUnknown: isWrite && isConnected.Load()}
	}
	response.Body = &cancelingBody{ReadCloser: response.Body, cancel: cancel}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	var refusal api.Refusal
	if decodeBody(response.Body, MaxReplySize, &refusal) != nil || refusal.Code == "" {
		return nil, c.convertStatus(response, isWrite)
	}
	if refusal.Code == api.CodeNotFound && strings.HasPrefix(refusal.Message, api.UnknownRoutePrefix) {
		refusal.Message += " The server may be older than this client. Ask an admin to upgrade the replicas."
	}
	return nil, &refusal
}

// convertStatus classifies an error reply that is not a refusal, such as a
// proxy's. A proxy may fail after it forwarded the request, and answers 404
// if it has dropped the route of a dead replica. With a single replica, a wrong URL is the likelier cause.
func (c *Client) convertStatus(response *http.Response, isWrite bool) error {
	if err := refuseRedirect(response); err != nil {
		return err
	}
	cause := fmt.Errorf("%s replied with HTTP status %d", response.Request.URL.Redacted(), response.StatusCode)
	code := api.CodeInvalid
	switch status := response.StatusCode; {
	case status >= http.StatusInternalServerError, status == http.StatusNotFound && len(c.config.ReplicaURLs) > 1:
		return &TransportError{Cause: cause, IsOutcomeUnknown: isWrite}
	case status == http.StatusBadRequest && response.Request.URL.Scheme == "http":
		cause = fmt.Errorf("%w; if the server uses TLS, its URL must start with https://", cause)
	case status == http.StatusUnauthorized:
		code = api.CodeUnauthenticated
	case status == http.StatusForbidden:
		code = api.CodeForbidden
	case status == http.StatusNotFound:
		code = api.CodeNotFound
	}
	return &api.Refusal{Code: code, Message: cause.Error(), IsFromStatus: true}
}

// cancelingBody releases an attempt's context when its body is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b *cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
