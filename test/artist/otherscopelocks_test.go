package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// startConflictingReleaseMerge returns alice on main, in a merge that has locked harbor and docks and stopped at a text conflict.
// She held docks before.
func startConflictingReleaseMerge(s *studio) artist {
	alice := s.joinWithClone("alice", "a")
	alice.Run("sh", "-c", "git causal scope create release && git switch release")
	alice.edit(harbor, "harbor fix")
	alice.edit(docks, "docks fix")
	alice.CommitFile(notes, "release\n")
	alice.runCausal("submit")
	alice.RunGit("switch", "main")
	alice.CommitFile(notes, "main\n")
	alice.runCausal("submit")
	alice.runCausal("lock", docks)
	alice.expectRefusal(exitLocalEdits, "merge", "release")
	s.expectLocks(harbor+":alice", docks+":alice")
	return alice
}

func TestAbortReleasesOnlyTheLocksThatTheMergeTook(t *testing.T) {
	s := newStudio(t)
	alice := startConflictingReleaseMerge(s)

	require.Contains(t, alice.runCausal("abort"), "Unlocked "+harbor)

	s.expectLocks(docks + ":alice")
}

func TestOfflineAbortQueuesTheReleaseOfTheLocksThatTheMergeTook(t *testing.T) {
	s := newStudio(t)
	alice := startConflictingReleaseMerge(s)
	alice.goOffline()

	require.Contains(t, alice.runCausal("abort"), "Queued the release of "+harbor)

	alice.goOnline()
	alice.runCausal("status")
	s.expectLocks(docks + ":alice")
}

func TestAbortKeepsTheLockOfAFileThatWasEditedDuringTheMerge(t *testing.T) {
	s := newStudio(t)
	alice := startConflictingReleaseMerge(s)
	alice.WriteFile(harbor, "an edit of the fix")

	require.Contains(t, alice.runCausal("abort"), "the lock of "+harbor)

	s.expectLocks(harbor+":alice", docks+":alice")
}

func TestStatusAndUnlockNameTheLocksInOtherScopes(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.runCausal("lock", docks)
	alice.RunGit("switch", "release")
	alice.runCausal("lock", harbor)

	const expectedLine = docks + ", on branch main in scope default"
	require.Contains(t, alice.runCausal("status"), expectedLine)
	require.NotContains(t, alice.runCausal("status", harbor), docks)
	testcluster.RequireContainsAll(t, alice.runCausal("unlock", "--all"), "Unlocked "+harbor, expectedLine)

	s.expectLocks(docks + ":alice")
	alice.goOffline()
	require.Contains(t, alice.runCausal("status"), expectedLine)
}
