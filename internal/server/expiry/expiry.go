package expiry

import (
	"context"
	"time"
)

// These are the times without a write after which a staged command and a wait queue are dropped.
const (
	stageExpiryInterval = 2 * time.Minute
	queueExpiryInterval = 30 * time.Second
)

// runExpiry drops what crashed, canceled or departed clients have left behind, while this replica leads.
// drop gets the sequence number of the previous interval.
func (s *Service) runExpiry(interval time.Duration, description string, drop func(context.Context, uint64) error) {
	var previousSequence uint64
	var previousTime time.Time
	s.Background.RunDeferrableTask(interval, description, s.GetStatus, func() error {
		// The tick after a late one comes early.
		if time.Since(previousTime) < interval/2 {
			return nil
		}
		expiredSequence := previousSequence
		previousSequence, previousTime = s.Database.GetSequence(), time.Now()
		if status := s.GetStatus(); status.Leader != status.Name {
			return nil
		}
		return drop(s.Background.GetContext(), expiredSequence)
	})
}
