// Package background runs a replica's periodic jobs and the goroutines that outlive a request.
package background

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/budget"
)

// A failed job runs again after a delay that starts at minRetryDelay and doubles up to maxRetryDelay.
const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = time.Minute
)

// Runner owns goroutines that end with Close.
type Runner struct {
	// FailedJobCount counts the failed runs of the jobs of StartJob.
	FailedJobCount atomic.Uint64

	logger     *slog.Logger
	ctx        context.Context // canceled by Close
	cancel     context.CancelFunc
	spawnMutex sync.RWMutex // orders goroutines.Go before goroutines.Wait
	goroutines sync.WaitGroup
}

// NewRunner returns a runner whose context has the values of parent.
func NewRunner(parent context.Context, logger *slog.Logger) *Runner {
	ctx, cancel := context.WithCancel(parent)
	return &Runner{logger: logger, ctx: ctx, cancel: cancel}
}

// GetContext returns the context that Close cancels.
func (r *Runner) GetContext() context.Context { return r.ctx }

// Close cancels the context and waits for the goroutines.
func (r *Runner) Close() {
	r.spawnMutex.Lock()
	r.cancel()
	r.spawnMutex.Unlock()
	r.goroutines.Wait()
}

// ReceiveBefore returns the next value, or false if values is closed, ctx ends or timeout fires.
func ReceiveBefore[T any](ctx context.Context, values <-chan T, timeout <-chan time.Time) (value T, ok bool) {
	defer budget.Pause(ctx)()
	select {
	case value, ok = <-values:
	case <-timeout:
	case <-ctx.Done():
	}
	return value, ok
}

// CancelOnFailure returns a context that ends with the first error of check,
// which runs once per interval.
func (r *Runner) CancelOnFailure(parent context.Context, interval time.Duration, check func(context.Context) error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	r.Spawn(func() {
		for ctx.Err() == nil {
			select {
			case <-time.After(interval):
				if err := check(ctx); err != nil {
					cancel(err)
				}
			case <-r.ctx.Done():
				cancel(r.ctx.Err())
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() { cancel(nil) }
}

// Drain waits until values is closed.
func Drain[T any](values <-chan T) {
	for isOpen := true; isOpen; {
		_, isOpen = <-values
	}
}

// CancelOnClose returns a context that also ends with Close. A long request needs
// it if it holds a mutex that a background job, and so Close, may wait for.
func (r *Runner) CancelOnClose(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(r.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

// Signal wakes a background job. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Spawn runs task on a goroutine that Close waits for. After Close the task
// still runs, and sees that the context is done.
func (r *Runner) Spawn(task func()) {
	r.spawnMutex.RLock()
	defer r.spawnMutex.RUnlock()
	if r.ctx.Err() != nil {
		go task()
		return
	}
	r.goroutines.Go(task)
}

// StartJob runs job now, and again after each interval or notification of wake,
// which may be nil.
func (r *Runner) StartJob(name string, interval time.Duration, wake Signal, job func(context.Context) error) {
	r.Spawn(func() {
		retryDelay := minRetryDelay
		for r.ctx.Err() == nil {
			delay, startTime := interval, time.Now()
			if err := job(r.ctx); err == nil {
				retryDelay = minRetryDelay
			} else if r.ctx.Err() == nil {
				// A slow job that keeps failing takes at most half of the time.
				delay, retryDelay = max(retryDelay, time.Since(startTime)), min(2*retryDelay, maxRetryDelay)
				r.FailedJobCount.Add(1)
				r.logger.Warn("background job failed", "job", name, "retry_in", delay, "error", err)
			}
			select {
			case <-time.After(delay):
			case <-wake:
			case <-r.ctx.Done():
			}
		}
	})
}
