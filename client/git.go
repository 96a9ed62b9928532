package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"causal.example/causal/api"
)

// gitIdleTimeout ends a Git request that has moved no byte for that long. A replica that works sends keepalives.
const gitIdleTimeout = time.Minute

// PostGit sends body to service, "git-upload-pack" or "git-receive-pack", at the replica with
// the base URL replicaURL, and passes the reply to consume. It asks for protocol version 2, and makes one attempt.
func (c *Client) PostGit(
	ctx context.Context, replicaURL, service string, body io.Reader, consume func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(gitIdleTimeout, func() { cancel(fmt.Errorf("no data for %v", gitIdleTimeout)) })
	defer idleTimer.Stop()
	serviceURL := replicaURL + "/" + url.PathEscape(c.config.Repository) + ".git/" + service
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, serviceURL, timedReader{body, idleTimer})
	if err != nil {
		return api.Refusef(api.CodeInvalid, "build request: %v", err)
	}
	request.Header.Set("Content-Type", "application/x-"+service+"-request")
	request.Header.Set("Git-Protocol", "version=2")
	request.SetBasicAuth(c.config.User, c.config.Token)
	isWrite := service == "git-receive-pack"
	if isWrite {
		request.Header.Set(api.RemediesHeader, "true")
	}
	return c.sendOnce(replicaURL, request, isWrite, 0, func(response *http.Response) error {
		defer func() { _ = response.Body.Close() }()
		if err := consume(timedReader{response.Body, idleTimer}); err != nil {
			return &TransportError{Cause: err, IsOutcomeUnknown: isWrite}
		}
		return nil
	})
}

// timedReader restarts idleTimer after each read.
type timedReader struct {
	source    io.Reader
	idleTimer *time.Timer
}

func (r timedReader) Read(buffer []byte) (int, error) {
	defer r.idleTimer.Reset(gitIdleTimeout)
	return r.source.Read(buffer)
}
