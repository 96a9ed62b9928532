package expiry

import (
	"time"

	"causal.example/causal/internal/storage/state"
)

// OutcomeRetention is the least time for which a request id returns its first outcome.
const OutcomeRetention = 30 * time.Minute

const outcomeExpiryInterval = time.Minute

// periodTimer measures how long this process has known the current period of outcomes, which
// is at most the period's age. No wall clock enters it, so a wrong one cannot end a period early.
type periodTimer struct {
	isStarted bool
	period    uint64
	// firstUptime is the monotonic time at which the process first saw period.
	firstUptime time.Duration
}

// isExpired reports whether period has lasted for OutcomeRetention at uptime.
func (t *periodTimer) isExpired(period uint64, uptime time.Duration) bool {
	if !t.isStarted || period != t.period {
		*t = periodTimer{isStarted: true, period: period, firstUptime: uptime}
	}
	return uptime-t.firstUptime >= OutcomeRetention
}

// runOutcomeExpiry deletes old outcomes while this replica leads. Followers
// keep the timer too, so that a change of leader does not prolong a period.
func (s *Service) runOutcomeExpiry() {
	var timer periodTimer
	startTime := time.Now()
	s.Background.RunDeferrableTask(outcomeExpiryInterval, "expire request outcomes", s.GetStatus, func() error {
		status := s.GetStatus()
		expire := func(txn *state.Txn) error {
			if timer.isExpired(txn.GetOutcomePeriod(), time.Since(startTime)) && status.Leader == status.Name {
				txn.StartOutcomePeriod()
			}
			return nil
		}
		if status.Leader != status.Name {
			_, err := s.Database.Evaluate(expire)
			return err
		}
		_, err := s.Database.Update(s.Background.GetContext(), expire)
		return err
	})
}
