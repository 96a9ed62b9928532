package httpapi

import (
	"context"

	"golang.org/x/time/rate"

	"causal.example/causal/api"
)

const (
	// peakRateFactor is the multiple of a user's request rate at which the requests of a burst start.
	peakRateFactor = 2
	// replyBytesPerRequest converts a user's request rate to a rate of reply bytes: about 1 Gbit/s by default.
	replyBytesPerRequest = 128 << 10
	// unpacedSeconds of either rate pass without a delay.
	unpacedSeconds = 0.1
)

// pacer delays the work that one user's quota has admitted. Lock requests and writes to sockets run outside the budget,
// so a burst of the former, or many concurrent lists of all locks, would otherwise queue ahead of other users' grants.
//
// It limits rates and not concurrency, so a slow client delays none of its user's other requests.
type pacer struct {
	requests, replyBytes *rate.Limiter
}

// newPacer never paces below the default quota, because a replica serves that rate without delaying other users.
func newPacer(requestsPerSecond int64) *pacer {
	baseRate := float64(max(requestsPerSecond, api.DefaultQuota.RequestsPerSecond))
	newLimiter := func(limit float64) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(limit), int(limit*unpacedSeconds))
	}
	return &pacer{requests: newLimiter(peakRateFactor * baseRate), replyBytes: newLimiter(replyBytesPerRequest * baseRate)}
}

// waitForRequest returns when the user's next request may start, or with an error when ctx ends.
func (p *pacer) waitForRequest(ctx context.Context) error { return p.requests.Wait(ctx) }

// waitForWrite returns when byteCount bytes, at most writeChunkSize, may be sent. A nil pacer has no limit.
func (p *pacer) waitForWrite(ctx context.Context, byteCount int) error {
	if p == nil {
		return nil
	}
	return p.replyBytes.WaitN(ctx, byteCount)
}
