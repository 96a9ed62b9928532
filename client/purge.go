package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// Purge deletes LFS objects from every replica, or with request.DryRun only lists their uses.
func (c *Client) Purge(ctx context.Context, request api.PurgeRequest) (api.PurgeReport, error) {
	report, _, err := exchange[api.PurgeReport](ctx, c, call{method: http.MethodPost, path: c.formatAPIPath("/purge"), input: request})
	return report, err
}
