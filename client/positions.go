package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// FindPositions returns the positions of pushed and unpushed commits in the chains of many files.
func (c *Client) FindPositions(
	ctx context.Context, request api.PositionsRequest,
) (reply api.PositionsReply, isStale bool, err error) {
	path := c.formatAPIPath("/files/positions")
	return exchange[api.PositionsReply](ctx, c, call{method: http.MethodPost, path: path, input: request})
}

// PlanMerge returns the corrections that make a merge, squash or cherry-pick keep every edit. It changes nothing.
func (c *Client) PlanMerge(
	ctx context.Context, request api.MergeRequest,
) (reply api.MergeReply, isStale bool, err error) {
	path := c.formatAPIPath("/files/merge")
	return exchange[api.MergeReply](ctx, c, call{method: http.MethodPost, path: path, input: request})
}
