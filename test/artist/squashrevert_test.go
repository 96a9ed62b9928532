package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// landAsSquash has bob squash alice's branch props into main. The branch's last commit adds cheatsPath and edits notes.
func landAsSquash(s *studio) (alice, bob artist) {
	alice, bob = s.join("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile("feature.txt", "feature\n")
	alice.WriteFile(notes, cheatNotes)
	alice.RunGit("add", notes)
	alice.CommitFile(cheatsPath, "on\n")
	alice.RunGit("push", "-u", "origin", "props")
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.Run("sh", "-c", "git fetch && git merge --squash origin/props && git commit -m Squash && git push")
	return alice, bob
}

func TestMergeAfterASquashAndFurtherEditsHasNoConflict(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	editedNotes := strings.Replace(cheatNotes, "four", "alice", 1)
	alice.CommitFile(notes, editedNotes)
	alice.RunGit("push")

	bob.Run("sh", "-c", "git causal merge props && "+causalSubmit)

	s.expectPushed("main", notes, editedNotes+"bob\n")
}

func TestPullWithSeveralMergeBasesKeepsTheRevertOfASubmit(t *testing.T) {
	runForEachCommand(t, func(s *studio, sidePath string) {
		carol := s.join("carol", "a")
		carol.CommitFile("other.txt", seededNotes)
		carol.RunGit("push")
		for _, word := range []string{"four", "seven"} {
			carol.RunGit("switch", "--create", word, "main")
			carol.CommitFile(sidePath, strings.Replace(seededNotes, word, "carol", 1))
			carol.RunGit("push", "origin", word)
		}
		alice, bob := s.join("alice", "a"), s.join("bob", "a")
		bob.CommitFile("bob.txt", "bob\n")
		bob.RunGit("push")
		alice.CommitFile(notes, cheatNotes)
		const mergeSides = "git merge --no-edit origin/four && git merge --no-edit origin/seven"
		alice.Run("sh", "-c", stockSubmit+" && "+revertHead+" && "+mergeSides)
		expectedNotes := alice.ReadFile(notes)
		bob.Run("sh", "-c", "git pull && "+mergeSides+" && git push")
		alice.RunGit("pull", "--no-rebase")
		require.Len(s.t, strings.Fields(alice.RunGit("merge-base", "--all", "HEAD^1", "HEAD^2")), 3)

		alice.RunGit("push")

		s.expectPushed("main", notes, expectedNotes)
	}, "other.txt", notes)
}
