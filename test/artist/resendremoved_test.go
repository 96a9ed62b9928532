package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// loseRemovalByAnotherUser restores a backup from before alice's push of removed to branch team, which bob's
// forced push has then taken off that branch. With hasReplacement, that push had a commit of its own.
func loseRemovalByAnotherUser(t *testing.T, hasReplacement bool) (s *studio, alice artist, removed string) {
	s = startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	alice.RunGit("switch", "-c", "team")
	alice.CommitFile("team.txt", "team\n")
	alice.runCausal("submit")
	restore := s.createBackup()
	removed = alice.CommitFile("secret.txt", "secret\n")
	alice.runCausal("submit")
	bob.RunGit("fetch")
	bob.RunGit("switch", "-c", "team", "origin/team~")
	if hasReplacement {
		bob.CommitFile("bob.txt", "bob\n")
	}
	bob.RunGit("push", "--force", "origin", "team")
	alice.RunGit("pull", "--rebase")
	require.NoFileExists(t, alice.GetPath("secret.txt"))
	restore()
	return s, alice, removed
}

func TestResendRepeatsNoPushThatAFetchedForcedUpdateHasReplaced(t *testing.T) {
	s, alice, removed := loseRemovalByAnotherUser(t, true)

	output := alice.runCausal("resend")

	require.NotEqual(t, removed, s.getTip("team"))
	require.Contains(t, output, "a forced push may have removed it")
}

func TestKnownIssueResendRepeatsAPushThatAnotherUserHasRewound(t *testing.T) {
	s, alice, removed := loseRemovalByAnotherUser(t, false)

	alice.runCausal("resend")

	testcluster.FailIfFixed(t, s.getTip("team") != removed, "the commit stays removed")
}
