package submit

import "causal.example/causal/internal/server/refname"

const MinLargeChangeCount = minLargeChangeCount

func (s *Service) CountQueued(branch refname.BranchID) int {
	s.sequencers.mutex.Lock()
	defer s.sequencers.mutex.Unlock()
	return len(s.sequencers.queues[branch])
}
