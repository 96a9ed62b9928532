package remote

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// HelperName is the value of remote.NAME.vcs that routes stock Git through
// RunTransport.
const HelperName = "causal"

// SelectReplica is ProbeReplicas for a caller that needs no request to a single replica.
func (r *Remote) SelectReplica(ctx context.Context, credentials Credentials) (string, error) {
	if len(r.ReplicaURLs) == 1 {
		return r.ReplicaURLs[0], nil
	}
	replicaURL, _, err := r.ProbeReplicas(ctx, credentials)
	return replicaURL, err
}

// ProbeReplicas returns the first replica that has a majority and is not degraded, or else a degraded one,
// or else the first that answers, or else the first.
func (r *Remote) ProbeReplicas(ctx context.Context, credentials Credentials) (selectedURL string, hasMajority bool, err error) {
	httpClient, err := r.newHTTPClient(ctx)
	if err != nil {
		return "", false, err
	}
	degradedURL, fallbackURL := "", ""
	firstIndex := r.getFirstReplicaIndex(ctx, httpClient)
	for _, replicaURL := range slices.Concat(r.ReplicaURLs[firstIndex:], r.ReplicaURLs[:firstIndex]) {
		replica, err := client.New(client.Config{
			ReplicaURLs: []string{replicaURL}, User: credentials.User, Token: credentials.Token,
			HTTPClient: httpClient, AttemptTimeout: probeTimeout,
		})
		if err != nil {
			return "", false, err
		}
		status, err := replica.GetStatus(ctx)
		if err == nil {
			r.ReplicaMicroseconds.Store(status.UnixMicroseconds)
		}
		if status.HasQuorum && status.DegradedReason != "" {
			degradedURL = replicaURL
			continue
		}
		// A replica that refuses the credentials is up, and Git reports the refusal.
		// Only a proxy that has dropped its replica's route answers "not found".
		if status.HasQuorum || (err != nil && !client.IsRetryable(err) && api.GetCode(err) != api.CodeNotFound) {
			return replicaURL, status.HasQuorum, nil
		}
		if err == nil && (fallbackURL == "" || replicaURL == r.ReplicaURLs[0]) {
			fallbackURL = replicaURL
		}
	}
	return cmp.Or(degradedURL, fallbackURL, r.ReplicaURLs[0]), degradedURL != "", nil
}
