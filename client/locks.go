package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"causal.example/causal/api"
)

const (
	// maxPollDuration is an upper bound on how long the server holds a queue poll.
	maxPollDuration = time.Minute
	// historyBatchSize is the number of lock ids in the URL of one request.
	historyBatchSize = 200
)

// timeoutPerFile is the time to replicate one file's part of a command at about 1 Mbit/s.
const timeoutPerFile = time.Millisecond

// writeBatch posts a request for fileCount files. An attempt that times out abandons its command, so a repetition gets no further.
func writeBatch[Reply any](ctx context.Context, c *Client, route string, request any, fileCount int) (Reply, error) {
	reply, _, err := exchange[Reply](ctx, c, call{
		method: http.MethodPost, path: c.formatAPIPath(route), input: request, isWrite: true,
		extraTimeout: time.Duration(fileCount) * timeoutPerFile,
	})
	return reply, err
}

// Lock locks all of request.Paths or none of them.
func (c *Client) Lock(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	reply, err := writeBatch[api.LockList](ctx, c, "/locks", request, len(request.Paths))
	return reply.Locks, err
}

// Release releases locks by id.
func (c *Client) Release(ctx context.Context, request api.ReleaseRequest) (api.ReleaseReply, error) {
	return writeBatch[api.ReleaseReply](ctx, c, "/locks/release", request, len(request.LockIDs))
}

// CancelLockRequests keeps the caller's earlier lock requests from taking a lock.
func (c *Client) CancelLockRequests(ctx context.Context, request api.CancelRequest) (api.CancelReply, error) {
	return writeBatch[api.CancelReply](ctx, c, "/locks/cancel", request, len(request.Paths))
}

// WaitInQueue makes one long poll of the lock queue. Callers repeat it until
// the reply has IsTurn.
func (c *Client) WaitInQueue(ctx context.Context, request api.QueueRequest) (api.QueueReply, error) {
	reply, _, err := exchange[api.QueueReply](ctx, c, call{
		method: http.MethodPost, path: c.formatAPIPath("/locks/queue"), input: request, isWrite: true, extraTimeout: maxPollDuration,
	})
	return reply, err
}

// LockFilter selects live locks.
type LockFilter = api.LockFilter

// ListLocks returns the live locks that match filter.
func (c *Client) ListLocks(ctx context.Context, filter LockFilter) (locks []api.Lock, isStale bool, err error) {
	reply, isStale, err := c.readLockList(ctx, filter, "")
	return reply.Locks, isStale, err
}

// ListLocksWithWaiters is ListLocks with the users who wait for each lock.
func (c *Client) ListLocksWithWaiters(ctx context.Context, filter LockFilter) (list api.LockList, isStale bool, err error) {
	return c.readLockList(ctx, filter, "true")
}

func (c *Client) readLockList(ctx context.Context, filter LockFilter, waiters string) (api.LockList, bool, error) {
	return read[api.LockList](ctx, c, c.formatAPIPath("/locks",
		"scope", filter.Scope, "branch", filter.Branch, "prefix", filter.Prefix,
		"path", filter.Path, "owner", filter.Owner, "id", filter.ID, "waiters", waiters))
}

// GetLockHistory returns how each of lockIDs that is no longer live was released.
func (c *Client) GetLockHistory(ctx context.Context, lockIDs []string) (gone []api.GoneLock, isStale bool, err error) {
	for batch := range slices.Chunk(lockIDs, historyBatchSize) {
		var queryPairs []string
		for _, lockID := range batch {
			queryPairs = append(queryPairs, "id", lockID)
		}
		reply, isBatchStale, err := read[api.ReleaseReply](ctx, c, c.formatAPIPath("/locks/history", queryPairs...))
		if err != nil {
			return nil, false, err
		}
		gone, isStale = append(gone, reply.Gone...), isStale || isBatchStale
	}
	return gone, isStale, nil
}
