package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// DropPrivateBranch deletes the private branch of one of the user's working copies, if it has one.
func (c *Client) DropPrivateBranch(ctx context.Context, request api.DropPrivateBranchRequest) error {
	_, err := write[struct{}](ctx, c, http.MethodPost, c.formatAPIPath("/branches/drop-private"), request)
	return err
}
