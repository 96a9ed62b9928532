// Package periodic runs the background tasks of the use cases.
package periodic

import (
	"context"
	"log/slog"
	"sync"

	"causal.example/causal/internal/consensus"
)

// Runner runs tasks until Stop.
type Runner struct {
	GetStatus func() consensus.Status
	Logger    *slog.Logger
	// Context ends at Stop. Its commands have the priority of consensus.WithBackground.
	Context context.Context

	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// NewRunner returns a Runner without tasks.
func NewRunner(getStatus func() consensus.Status, logger *slog.Logger) *Runner {
	ctx, cancel := context.WithCancel(consensus.WithBackground(context.Background()))
	return &Runner{GetStatus: getStatus, Logger: logger, Context: ctx, cancel: cancel}
}

// Go calls task in a new goroutine. task must return when s.Context ends.
func (s *Runner) Go(task func()) { s.tasks.Go(task) }

// Stop ends s.Context, and waits for the tasks.
func (s *Runner) Stop() {
	s.cancel()
	s.tasks.Wait()
}
