package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// prepareRemovedCommit returns bob on branch props, from which a forced push has removed his commit.
// The new tip has changed notes. Bob holds the lock of harbor.
func prepareRemovedCommit(t *testing.T) (s *studio, bob artist) {
	t.Helper()
	s = newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.CommitFile("removed.txt", "removed\n")
	bob.runCausal("submit")
	bob.runCausal("lock", harbor)
	alice.CommitFile(notes, "alice\n")
	alice.RunGit("push", "--force", "origin", "main:props")
	bob.RunGit("fetch")
	return s, bob
}

func TestAdvisedRebaseThatStopsKeepsUncommittedEdits(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"continue":     "echo both > notes.txt && git add notes.txt && git -c core.editor=true rebase --continue",
		"skip":         "git rebase --skip",
		"stock abort":  "git rebase --abort",
		"causal abort": "git causal abort",
		"quit":         "git rebase --quit && git reset --hard && git stash pop",
	} {
		t.Run(name, func(t *testing.T) {
			_, bob := prepareRemovedCommit(t)
			bob.CommitFile(notes, "bob\n")
			bob.WriteFile(harbor, "uncommitted harbor")
			bob.RunExpectingFailure("CONFLICT", "sh", "-c", listCures(bob.expectRefusal(exitLocalEdits, "submit"))[0])
			bob.expectFile(harbor, "harbor v0")

			bob.Run("sh", "-c", command)

			bob.expectFile(harbor, "uncommitted harbor")
		})
	}
}

func TestAdvisedRebaseWhoseAutostashConflictsPublishesNoMarkers(t *testing.T) {
	s, bob := prepareRemovedCommit(t)
	bob.CommitFile("later.txt", "later\n")
	bob.WriteFile(notes, "uncommitted notes\n")

	// The rebase exits with 0 although its autostash conflicts, so the submit runs.
	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit"))

	bob.expectChanges("UU " + notes)
	require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit", "-m", "Edit the notes"), "unresolved conflicts")
	s.expectPushed("props", notes, "alice\n")
	require.Equal(t, "uncommitted notes", bob.RunGit("show", "stash:"+notes))
}
