package background

import (
	"time"

	"causal.example/causal/internal/consensus"
)

// RunPeriodically calls task after each interval until Close, and logs its failures. Unlike StartJob, it blocks,
// waits before the first call, and keeps the interval after a failure.
func (r *Runner) RunPeriodically(interval time.Duration, name string, task func() error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-ticker.C:
		}
		if err := task(); err != nil && r.ctx.Err() == nil {
			r.logger.Warn("background task failed and will be retried", "task", name, "error", err)
		}
	}
}

// RunDeferrableTask is RunPeriodically for a task whose command must not complete a recovery that may be a mistake.
func (r *Runner) RunDeferrableTask(interval time.Duration, name string, getStatus func() consensus.Status, task func() error) {
	r.RunPeriodically(interval, name, func() error {
		if getStatus().IsRecoveryPending {
			return nil
		}
		return task()
	})
}
