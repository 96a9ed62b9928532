package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// ListMissingRevisions returns those of revisions that a majority does not have.
func (c *Client) ListMissingRevisions(
	ctx context.Context, revisions []api.BranchRevision,
) (missing []api.BranchRevision, isStale bool, err error) {
	request := call{
		method: http.MethodPost, path: c.formatAPIPath("/revisions/missing"), input: api.RevisionList{Revisions: revisions},
	}
	reply, isStale, err := exchange[api.RevisionList](ctx, c, request)
	return reply.Revisions, isStale, err
}

// ListEpochs returns what each restore and recovery has kept.
func (c *Client) ListEpochs(ctx context.Context) (epochs api.EpochList, isStale bool, err error) {
	return read[api.EpochList](ctx, c, c.formatAPIPath("/epochs"))
}
