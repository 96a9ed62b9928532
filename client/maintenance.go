package client

import (
	"context"
	"io"
	"net/http"
	"strings"

	"causal.example/causal/api"
)

// The calls in this file can take hours. Use a client without an AttemptTimeout.

// Verify compares the state, chains and objects of all replicas.
func (c *Client) Verify(ctx context.Context, request api.VerifyRequest) (api.VerifyReport, error) {
	report, _, err := exchange[api.VerifyReport](ctx, c, call{method: http.MethodPost, path: "/api/v1/verify", input: request})
	return report, err
}

// CollectGarbage has every replica delete the objects that nothing refers to.
func (c *Client) CollectGarbage(ctx context.Context, request api.GCRequest) (api.GCReport, error) {
	report, _, err := exchange[api.GCReport](ctx, c, call{method: http.MethodPost, path: "/api/v1/gc", input: request})
	return report, err
}

// BackupState is the stream of a snapshot, and its origin.
type BackupState struct {
	io.ReadCloser
	// ClusterIDs are those of api.ClusterIDsHeader.
	ClusterIDs []string
	// ReplicaURL is the scheme and host at which the request was answered.
	ReplicaURL string
}

// OpenBackupState returns a consistent snapshot of the replicated state, which
// includes everything that was acknowledged before the call.
func (c *Client) OpenBackupState(ctx context.Context) (state *BackupState, err error) {
	err = c.perform(ctx, call{method: http.MethodGet, path: "/api/v1/backup/state"}, func(response *http.Response) error {
		state = &BackupState{
			ReadCloser: response.Body, ClusterIDs: strings.Fields(response.Header.Get(api.ClusterIDsHeader)),
			ReplicaURL: response.Request.URL.Scheme + "://" + response.Request.URL.Host,
		}
		return nil
	})
	return state, err
}

// OpenBackupPack returns a thin Git pack of the repository's objects.
func (c *Client) OpenBackupPack(ctx context.Context, request api.PackRequest) (io.ReadCloser, error) {
	return c.openStream(ctx, call{method: http.MethodPost, path: c.formatAPIPath("/backup/pack"), input: request})
}

// ReportBackup tells the replica that a backup has completed, for its metrics.
func (c *Client) ReportBackup(ctx context.Context) error {
	_, _, err := exchange[struct{}](ctx, c, call{method: http.MethodPost, path: "/api/v1/backup/completion", input: struct{}{}})
	return err
}

func (c *Client) openStream(ctx context.Context, request call) (body io.ReadCloser, err error) {
	err = c.perform(ctx, request, func(response *http.Response) error {
		body = response.Body
		return nil
	})
	return body, err
}
