package repo

import (
	"errors"
	"time"
)

// expiryInterval is the least time without a write after which a staged command or a wait queue is dropped.
const expiryInterval = 2 * time.Minute

// runExpiry drops what crashed, canceled or departed clients have left behind, while this replica leads.
func (s *Service) runExpiry() {
	var previousSequence uint64
	s.runDeferrableTask(expiryInterval, "drop abandoned stages and wait queues", func() error {
		expiredSequence := previousSequence
		previousSequence = s.database.GetSequence()
		if status := s.getStatus(); status.Leader != status.Name {
			return nil
		}
		return errors.Join(s.database.DropStages(s.ctx, expiredSequence), s.database.DropQueues(s.ctx, expiredSequence))
	})
}
