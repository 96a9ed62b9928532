package lfslocal

import (
	"context"
	"io"
	"time"

	"causal.example/causal/internal/server/background"
)

// Throttle limits one goroutine's rate of work.
type Throttle struct {
	BytesPerSecond int64
	readyAt        time.Time
}

// Wait charges byteCount, and returns when the rate allows more work or ctx ends.
func (t *Throttle) Wait(ctx context.Context, byteCount int) {
	cost := time.Duration(int64(byteCount) * int64(time.Second) / t.BytesPerSecond)
	if earliest := time.Now().Add(-time.Second); t.readyAt.Before(earliest) {
		t.readyAt = earliest
	}
	t.readyAt = t.readyAt.Add(cost)
	background.ReceiveBefore(ctx, time.After(time.Until(t.readyAt)), nil)
}

// throttledReader ends with ctx, and reads at the rate of throttle unless that is nil.
type throttledReader struct {
	ctx      context.Context
	source   io.Reader
	throttle *Throttle
}

func (r *throttledReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	byteCount, err := r.source.Read(buffer)
	if r.throttle != nil {
		r.throttle.Wait(r.ctx, byteCount)
	}
	return byteCount, err
}
