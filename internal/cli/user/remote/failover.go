package remote

import (
	"cmp"
	"context"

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

// ProbeReplicas returns the first replica that has a majority, or else the first
// that answers, or else the first.
func (r *Remote) ProbeReplicas(ctx context.Context, credentials Credentials) (selectedURL string, hasMajority bool, err error) {
	httpClient, err := r.newHTTPClient(ctx)
	if err != nil {
		return "", false, err
	}
	fallbackURL := ""
	for _, replicaURL := range r.ReplicaURLs {
		replica, err := client.New(client.Config{
			ReplicaURLs: []string{replicaURL}, User: credentials.User, Token: credentials.Token,
			HTTPClient: httpClient, AttemptTimeout: probeTimeout,
		})
		if err != nil {
			return "", false, err
		}
		status, err := replica.GetStatus(ctx)
		// A replica that refuses the credentials is up, and Git reports the refusal.
		if status.HasQuorum || (err != nil && !client.IsRetryable(err)) {
			return replicaURL, status.HasQuorum, nil
		}
		if err == nil && fallbackURL == "" {
			fallbackURL = replicaURL
		}
	}
	return cmp.Or(fallbackURL, r.ReplicaURLs[0]), false, nil
}

// RedirectLFS points stock git-lfs at a replica. git-lfs has no transport hook,
// so the choice is stored in the clone until the first replica is selected again.
func (r *Remote) RedirectLFS(ctx context.Context, remoteName, replicaURL string) error {
	if r.IsOwnLFSURL(r.config.Get(lfsURLKeys[0])) {
		return r.OverrideLFSURL(ctx, replicaURL)
	}
	key := "remote." + remoteName + ".lfsurl"
	switch current := r.config.Get(key); {
	case r.config.Get("remote."+remoteName+".vcs") != HelperName:
		return nil
	case replicaURL == r.ReplicaURLs[0] && current != "":
		return r.git.WriteConfig(ctx, key)
	case replicaURL != r.ReplicaURLs[0] && current != r.GetLFSURL(replicaURL):
		return r.git.WriteConfig(ctx, key, r.GetLFSURL(replicaURL))
	}
	return nil
}
