package connection

import (
	"context"
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// IsOffline reports whether err calls for an answer from the view. A replica that is overloaded or degraded, or whose
// certificate has expired, was reached, and the user needs to see that cause.
func IsOffline(err error) bool {
	return client.IsRetryable(err) && api.GetRetryDelay(err) == 0 && !api.IsDegraded(err) && !client.IsCertificateExpired(err) &&
		!errors.Is(err, context.Canceled)
}

// ErrStale reports a reply from a replica that is cut off from the others.
var ErrStale = &api.Refusal{Code: api.CodeNoQuorum, Message: "This office's server cannot reach the other offices."}

// RequireCurrent turns a stale reply into ErrStale.
func RequireCurrent(isStale bool, err error) error {
	if err == nil && isStale {
		return ErrStale
	}
	return err
}
