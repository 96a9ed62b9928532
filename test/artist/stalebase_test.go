package artist_test

import "testing"

func TestLockAcceptsAMergedEditThatTheBranchGainedSinceTheLastFetch(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("merge", "props")
	s.bob.expectRefusal(exitBehind, "lock", harbor)
	carol := s.joinWithClone("carol", "c")
	carol.runCausal("merge", "props")
	carol.runCausal("submit")

	s.bob.runCausal("lock", harbor)

	s.expectLocks(harbor + ":bob")
}
