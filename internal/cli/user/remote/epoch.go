package remote

import (
	"net/http"

	"causal.example/causal/api"
)

// epochRecorder is a transport that stores the epoch of each reply that is not stale, and records a degraded replica.
type epochRecorder struct {
	http.RoundTripper
	remote *Remote
}

// RoundTrip implements http.RoundTripper.
func (e epochRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := e.RoundTripper.RoundTrip(request)
	e.remote.recordDegradation(request, response)
	if err != nil || response.Header.Get(api.StaleHeader) == "true" {
		return response, err
	}
	if epoch := response.Header.Get(api.EpochHeader); epoch != "" {
		e.remote.epoch.Store(&epoch)
	}
	return response, nil
}

// GetEpoch returns the cluster's epoch, which each restore from a backup changes.
// It returns "" until a client of r has had a reply that states it and is not stale.
func (r *Remote) GetEpoch() string {
	if epoch := r.epoch.Load(); epoch != nil {
		return *epoch
	}
	return ""
}
