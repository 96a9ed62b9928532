package periodic

import (
	"time"
)

// RunDeferrableTask is RunPeriodically for a task whose command must not complete a recovery that may be a mistake.
func (s *Runner) RunDeferrableTask(interval time.Duration, name string, task func() error) {
	s.RunPeriodically(interval, name, func() error {
		if s.GetStatus().IsRecoveryPending {
			return nil
		}
		return task()
	})
}

// RunPeriodically calls task until the service closes, and logs its failures.
func (s *Runner) RunPeriodically(interval time.Duration, name string, task func() error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-s.Context.Done():
			return
		case <-ticker.C:
		}
		if err := task(); err != nil && s.Context.Err() == nil {
			s.Logger.Warn("background task failed and will be retried", "task", name, "error", err)
		}
	}
}
