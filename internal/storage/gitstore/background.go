package gitstore

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// failureBackoff is the pause after a failed background task, so that a full disk does not cause a busy loop.
const failureBackoff = 5 * time.Second

// backgroundWorker runs a task on request, one run at a time. Requests during a run cause one more run.
type backgroundWorker struct {
	logger   *slog.Logger
	runTask  func(context.Context) error
	requests chan struct{}
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

func newBackgroundWorker(logger *slog.Logger, taskName string, runTask func(context.Context) error) *backgroundWorker {
	return &backgroundWorker{logger: logger.With("task", taskName), runTask: runTask, requests: make(chan struct{}, 1)}
}

func (w *backgroundWorker) start() {
	ctx, cancel := context.WithCancel(context.Background())
	w.cancel = cancel
	w.running.Go(func() {
		for waitFor(ctx, w.requests) {
			if err := w.runTask(ctx); err != nil && ctx.Err() == nil {
				w.logger.Error("background Git storage task failed", "error", err)
				waitFor(ctx, time.After(failureBackoff))
			}
		}
	})
}

// waitFor reports whether a value arrived before ctx ended.
func waitFor[Value any](ctx context.Context, values <-chan Value) bool {
	select {
	case <-values:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (w *backgroundWorker) requestRun() {
	select {
	case w.requests <- struct{}{}:
	default:
	}
}

// stop cancels the current run and waits for it.
func (w *backgroundWorker) stop() {
	w.cancel()
	w.running.Wait()
}
