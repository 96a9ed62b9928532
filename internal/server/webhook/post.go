package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"syscall"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"causal.example/causal/api"
	"causal.example/causal/internal/buildinfo"
	"causal.example/causal/internal/storage/state"
)

const (
	// requestTimeout covers one attempt, from the connection to the end of the reply.
	requestTimeout = 15 * time.Second
	// maxReplySize bounds the header and, separately, the body that a sender reads, in bytes.
	maxReplySize = 64 << 10
)

var errTooLarge = errors.New("the receiver answered with status 413, because the message is too large for it")

// newHTTPClient returns a client that follows no redirect, since that would send a signed message to a URL that no admin chose.
func newHTTPClient() *http.Client {
	dialer := net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		host, _, err := net.SplitHostPort(address)
		return errors.Join(err, checkHost(host))
	}}
	return &http.Client{
		Timeout:       requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: dialer.DialContext, DisableCompression: true,
			IdleConnTimeout: time.Minute, TLSHandshakeTimeout: requestTimeout, MaxResponseHeaderBytes: maxReplySize,
		},
	}
}

// checkHost refuses an IP address that is no receiver's. Most clouds serve an instance's credentials at a link-local one.
// It accepts a name, whose addresses the dialer checks.
func checkHost(host string) error {
	address, err := netip.ParseAddr(host)
	if address = address.Unmap(); err == nil && !address.IsGlobalUnicast() && !address.IsLoopback() {
		return fmt.Errorf("address %s is link-local, multicast or unspecified", address)
	}
	return nil
}

// postMessage makes one attempt. Its error has neither the URL nor the reply's body.
func postMessage(ctx context.Context, client *http.Client, hook state.Webhook, message api.WebhookMessage) error {
	request, err := newSignedRequest(ctx, hook, message)
	var response *http.Response
	if err == nil {
		response, err = client.Do(request)
	}
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	// The status alone decides. Reading the body only lets the connection be reused.
	_, _ = io.CopyN(io.Discard, response.Body, maxReplySize)
	switch class := response.StatusCode / 100; {
	case class == 2:
		return nil
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return errTooLarge
	case class == 3:
		return fmt.Errorf("the receiver answered with status %d, and redirects are not followed", response.StatusCode)
	default:
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
}

func newSignedRequest(ctx context.Context, hook state.Webhook, message api.WebhookMessage) (*http.Request, error) {
	body, err := api.MarshalJSON(message)
	if err != nil {
		return nil, err
	}
	signer, err := standardwebhooks.NewWebhook(hook.Secret)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	signature, err := signer.Sign(message.ID, now, body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "causald/"+buildinfo.GetVersion())
	request.Header.Set(standardwebhooks.HeaderWebhookID, message.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return request, nil
}
