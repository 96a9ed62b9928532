package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func formatNotes(firstLine, lastLine string) string {
	return firstLine + "\n2\n3\n4\n5\n6\n7\n8\n" + strings.Repeat("9", 100) + "\n" + lastLine + "\n"
}

// startStudioWithLostEdit returns a studio in which alice has edited the first line of notes since the backup.
func startStudioWithLostEdit(t *testing.T) (_ *studio, alice, bob artist, restore func()) {
	s, restore := startRestorableStudioWith(t, func(admin artist) {
		admin.CommitFile(notes, formatNotes("first", "last"))
		admin.RunGit("push")
	})
	alice, bob = s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.CommitFile(notes, formatNotes("alice", "last"))
	alice.RunGit("push")
	return s, alice, bob, restore
}

func TestResendKeepsTheRollbackOfAMissingAssetEdit(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.edit(harbor, "broken")
	bob.runCausal("restore", bob.GetRevision("HEAD"), harbor, "--overwrite")
	bob.runCausal("submit", "-m", "Roll back")
	restore()

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "resend"), "missing commits of alice")
	alice.runCausal("resend")
	bob.runCausal("resend")

	s.expectPushed("main", harbor, "harbor v0")
	bob.expectNothingToResend()
}

func TestResendKeepsTheRevertOfAMissingTextEdit(t *testing.T) {
	t.Parallel()
	for name, revertEdit := range map[string]func(bob artist) (path string){
		"with another edit": func(bob artist) string {
			bob.RunGit("pull")
			bob.CommitFile(notes, formatNotes("first", "bob"))
			bob.RunGit("push")
			return notes
		},
		"unpushed": func(bob artist) string {
			bob.RunGit("pull")
			bob.RunGit("revert", "--no-edit", "HEAD")
			return notes
		},
		"after a move": func(bob artist) string {
			bob.RunGit("pull")
			bob.RunGit("mv", notes, "moved.txt")
			bob.RunGit("commit", "-m", "Move the notes")
			bob.CommitFile("moved.txt", formatNotes("first", "last"))
			bob.RunGit("push")
			return "moved.txt"
		},
		"in a merge": func(bob artist) string {
			bob.CommitFile("other.txt", "bob\n")
			bob.RunGit("pull", "--no-edit", "--strategy=ours")
			bob.RunGit("show", "origin/main:"+notes) // Downloads the blob.
			bob.RunGit("push")
			return notes
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostEdit(t)
			path := revertEdit(bob)
			expected := bob.ReadFile(path)
			restore()

			bob.runCure(bob.expectRefusal(exitLocalEdits, "resend"))
			bob.runCausal("submit")
			alice.runCausal("resend")

			s.expectPushed("main", path, expected)
			bob.expectNothingToResend()
		})
	}
}

func TestResendSendsAnIndependentEditOfAFileWithAMissingEdit(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostEdit(t)
	bob.RunGit("pull")
	bob.CommitFile(notes, formatNotes("alice", "bob"))
	bob.RunGit("push")
	restore()

	bob.runCausal("resend")
	alice.runCausal("resend")

	s.expectPushed("main", notes, formatNotes("alice", "bob"))
}

func TestResendReportsNoCommitThatAnotherUserHasResent(t *testing.T) {
	_, alice, bob, restore := startStudioWithLostEdit(t)
	bob.RunGit("pull")
	restore()
	require.Contains(t, alice.runCausal("status"), resendAdvice)

	bob.runCausal("resend", "--all")

	alice.expectNothingToResend()
}

func TestAlternatingResendsRestoreMutuallyDependentCommits(t *testing.T) {
	t.Parallel()
	for name, firstLines := range map[string][2]string{"reverts": {"first", "alice"}, "conflicts": {"bob", "alice again"}} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostEdit(t)
			for index, author := range []artist{bob, alice} {
				author.RunGit("pull")
				author.CommitFile(notes, formatNotes(firstLines[index], "last"))
				author.RunGit("commit", "--amend", "-m", "Set the first line to "+firstLines[index])
				author.RunGit("push")
			}
			restore()
			carol := s.joinWithClone("carol", "a")
			carol.CommitFile("other.txt", "carol\n")
			carol.RunGit("push")

			require.Contains(t, bob.expectRefusal(exitLocalEdits, "resend"), "missing commits of alice")
			require.Contains(t, alice.expectRefusal(exitLocalEdits, "resend"), "missing commits of bob")
			s.expectPushed("main", notes, formatNotes("alice", "last"))
			bob.runCausal("resend")
			alice.runCausal("resend")

			s.expectPushed("main", notes, formatNotes(firstLines[1], "last"))
			alice.expectNothingToResend()
			bob.expectNothingToResend()
		})
	}
}

func TestKnownIssueResendOfARevertUndoesALaterEditThatWasResentFirst(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostEdit(t)
	alice.RunGit("revert", "--no-edit", "HEAD")
	alice.RunGit("push")
	bob.RunGit("pull")
	bob.CommitFile(notes, formatNotes("alice", "last"))
	bob.RunGit("push")
	restore()

	bob.runCausal("resend")
	alice.runWronglyAccepted("causal", "resend")

	published := s.joinWithClone("carol", "a").ReadFile(notes)
	testcluster.FailIfFixed(t, published == formatNotes("alice", "last"), published)
	require.Equal(t, formatNotes("first", "last"), published)
}
