package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// ConfirmAncestry returns those of queries that the replica's stored commits confirm. It needs no majority.
func (c *Client) ConfirmAncestry(ctx context.Context, queries []api.AncestryQuery) ([]api.AncestryQuery, error) {
	request := call{method: http.MethodPost, path: c.formatAPIPath("/revisions/ancestry"), input: api.AncestryList{Queries: queries}}
	reply, _, err := exchangeOnce[api.AncestryList](ctx, c, request)
	return reply.Queries, err
}
