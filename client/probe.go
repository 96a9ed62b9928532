package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/timing"
)

// ErrProbeFailed is the context.Cause of an attempt that the client abandoned because only another replica answered a probe.
var ErrProbeFailed = errors.New("no healthy response to a probe")

// sendWhileProbing makes one attempt, which ends early if its replica is paused or, with api.FallbackHeader, degraded.
// Probing lasts until consume returns, so it covers a reply's body and not a stream's.
func (c *Client) sendWhileProbing(replicaURL string, request *http.Request, isWrite bool, headerTimeout time.Duration, consume func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer c.startProbing(ctx, replicaURL, request.Header.Get(api.FallbackHeader) != "", cancel)()
	response, err := c.send(request.WithContext(ctx), isWrite, headerTimeout) //nolint:bodyclose // consume owns the body.
	if err != nil {
		cancel(nil)
		return err
	}
	response.Body = &cancelingBody{ReadCloser: response.Body, cancel: cancel}
	return consume(response)
}

// startProbing calls cancel if replicaURL stops answering probes while another
// replica answers one. The second condition keeps a slow request alive when the
// client's own link is congested. With avoidsDegraded, a degraded replica counts as not answering.
// Probing ends with stop.
func (c *Client) startProbing(ctx context.Context, replicaURL string, avoidsDegraded bool, cancel context.CancelCauseFunc) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	isWorkingAlternative := func(otherURL string) bool {
		return otherURL != replicaURL && c.probeReplica(ctx, otherURL, avoidsDegraded)
	}
	go func() {
		for timing.Sleep(ctx, c.config.ProbeTimeout/2) {
			if !c.probeReplica(ctx, replicaURL, avoidsDegraded) && slices.ContainsFunc(c.config.ReplicaURLs, isWorkingAlternative) {
				cancel(fmt.Errorf("%w within %v", ErrProbeFailed, c.config.ProbeTimeout))
				return
			}
		}
	}()
	return stop
}

// probeReplica reports whether a replica sends any response within Config.ProbeTimeout.
func (c *Client) probeReplica(ctx context.Context, replicaURL string, avoidsDegraded bool) bool {
	ctx, cancel := context.WithTimeout(ctx, c.config.ProbeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, replicaURL+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.config.HTTPClient.Do(request)
	return err == nil && response.Body.Close() == nil && (!avoidsDegraded || response.Header.Get(api.DegradedHeader) != "true")
}
