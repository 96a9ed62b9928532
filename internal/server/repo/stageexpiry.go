package repo

import "time"

// stageExpiryInterval is the least time without a new piece after which a staged command is dropped.
const stageExpiryInterval = 2 * time.Minute

// runStageExpiry drops the stages of crashed or canceled requests while this replica leads.
func (s *Service) runStageExpiry() {
	var previousSequence uint64
	s.runPeriodically(stageExpiryInterval, "drop abandoned stages", func() error {
		expiredSequence := previousSequence
		previousSequence = s.database.GetSequence()
		if status := s.getStatus(); status.Leader != status.Name {
			return nil
		}
		return s.database.DropStages(s.ctx, expiredSequence)
	})
}
