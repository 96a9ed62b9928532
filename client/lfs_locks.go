package client

import (
	"context"
	"net/http"
	"net/url"

	"causal.example/causal/api"
)

const lfsMediaType = "application/vnd.git-lfs+json"

// lfsRef is the "ref" object of the Git LFS APIs.
type lfsRef struct {
	Name string `json:"name"`
}

type lfsLockReply struct {
	Lock api.Lock `json:"lock"`
}

// LFSLockRequest is a lock request as stock git-lfs sends it.
type LFSLockRequest struct {
	Path string
	// Ref is a full ref name such as "refs/heads/main".
	Ref string
	// BaseRevision is optional, and extends the Git LFS API.
	BaseRevision string
}

// LockLFS locks one file through the Git LFS locking API.
func (c *Client) LockLFS(ctx context.Context, request LFSLockRequest) (api.Lock, error) {
	input := struct {
		Path         string `json:"path"`
		Ref          lfsRef `json:"ref,omitzero"`
		BaseRevision string `json:"base_revision,omitempty"`
	}{request.Path, lfsRef{request.Ref}, request.BaseRevision}
	reply, err := postLFS[lfsLockReply](ctx, c, "/locks", input, true)
	return reply.Lock, err
}

// UnlockLFS releases one lock through the Git LFS locking API. With force, an
// admin releases another user's lock.
func (c *Client) UnlockLFS(ctx context.Context, lockID string, force bool) (api.Lock, error) {
	input := struct {
		Force bool `json:"force"`
	}{force}
	reply, err := postLFS[lfsLockReply](ctx, c, "/locks/"+url.PathEscape(lockID)+"/unlock", input, true)
	return reply.Lock, err
}

// LFSLockFilter selects live locks. An empty field matches every lock.
type LFSLockFilter struct {
	// Ref is a full ref name, and selects the scope of that branch.
	Ref  string
	Path string
	ID   string
}

// ListLFSLocks returns all pages of a Git LFS lock list.
func (c *Client) ListLFSLocks(ctx context.Context, filter LFSLockFilter) (locks []api.Lock, isStale bool, err error) {
	type page struct {
		Locks      []api.Lock `json:"locks"`
		NextCursor string     `json:"next_cursor"`
	}
	for cursor := ""; ; {
		path := c.formatLFSPath("/locks", "refspec", filter.Ref, "path", filter.Path, "id", filter.ID, "cursor", cursor)
		reply, isPageStale, err := exchange[page](ctx, c, call{method: http.MethodGet, path: path, mediaType: lfsMediaType})
		if err != nil {
			return nil, false, err
		}
		locks, isStale = append(locks, reply.Locks...), isStale || isPageStale
		if cursor = reply.NextCursor; cursor == "" {
			return locks, isStale, nil
		}
	}
}

func postLFS[Reply any](ctx context.Context, c *Client, route string, input any, isWrite bool) (Reply, error) {
	reply, _, err := exchange[Reply](ctx, c, call{
		method: http.MethodPost, path: c.formatLFSPath(route), mediaType: lfsMediaType, input: input, isWrite: isWrite,
	})
	return reply, err
}
