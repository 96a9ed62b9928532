package artist_test

import "testing"

func TestSyncDoesNotAskAboutALandedDeleteThatTheUserHasMerged(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.Run("sh", "-c", "git switch -c props && git causal lock "+harbor+" && git rm "+harbor+" && git causal submit -m Delete")
	alice.RunGit("push", "origin", "props:main")
	bob.runCausal("merge", "props")

	bob.runCausal("lock", "--sync", harbor)

	s.expectLocks(harbor + ":bob")
}
