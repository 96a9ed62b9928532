package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	for name, firstLines := range map[string][2]string{"reverts": {"first", "alice"}, "conflicts": {"bob", "alice again"}, "merges": {"bob", "alice again"}} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostEdit(t)
			for index, author := range []artist{bob, alice} {
				if name == "merges" {
					author.CommitFile(firstLines[index]+".txt", "unrelated\n")
				}
				author.RunGit("pull", "--no-edit")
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

func TestResendOfARevertKeepsAnEqualEditThatWasResentFirst(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ alicesLastLine, bobsLastLine string }{
		"equal file":     {"last", "last"},
		"partial revert": {"alice", "alice"},
		"larger edit":    {"last", "bob"},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, restore := startStudioWithLostEdit(t)
			alice.CommitFile(notes, formatNotes("first", testCase.alicesLastLine))
			alice.RunGit("push")
			bob.RunGit("pull")
			expected := formatNotes("alice", testCase.bobsLastLine)
			bob.CommitFile(notes, expected)
			bob.RunGit("push")
			restore()
			bob.runCausal("resend")
			tip := s.getTip("main")

			refusal := alice.expectRefusal(exitLocalEdits, "resend")

			require.Contains(t, refusal, "Check which version should stay")
			require.Equal(t, tip, s.getTip("main"))
			alice.resolveNotesAndSubmit(refusal, expected)
			s.expectPushed("main", notes, expected)
			alice.expectNothingToResend()
		})
	}
}

// resolveNotesAndSubmit follows the advice of refusal, which leads to a conflict in notes, and resolves that to content.
func (a artist) resolveNotesAndSubmit(refusal, content string) {
	a.t.Helper()
	output, err := a.TryRun("sh", "-c", listCures(refusal)[0])
	require.Error(a.t, err, output)
	require.Contains(a.t, listCures(output), "git causal merge")
	require.Contains(a.t, a.expectRefusal(exitLocalEdits, "merge"), "have conflicts: "+notes)
	a.WriteFile(notes, content)
	a.RunGit("commit", "--no-edit", "--include", notes)
	a.runCausal("submit")
}

func TestResendSendsNoPrefixWhoseChangeTheBranchSharesAndALaterCommitReverts(t *testing.T) {
	s, restore := startRestorableStudioWith(t, func(admin artist) {
		admin.CommitFile(notes, formatNotes("first", "last"))
		admin.RunGit("push")
	})
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.CommitFile(notes, formatNotes("alice", "alice"))
	alice.RunGit("push")
	bob.RunGit("pull")
	bob.CommitFile("other.txt", "bob\n")
	bob.RunGit("push")
	alice.RunGit("pull")
	alice.CommitFile(notes, formatNotes("first", "alice"))
	alice.RunGit("push")
	restore()
	carol := s.joinWithClone("carol", "a")
	tip := carol.CommitFile(notes, formatNotes("alice", "last"))
	carol.RunGit("push")

	alice.expectRefusal(exitLocalEdits, "resend")
	require.Equal(t, tip, s.getTip("main"))
	bob.runCausal("resend")
	alice.resolveNotesAndSubmit(alice.expectRefusal(exitLocalEdits, "resend"), formatNotes("alice", "alice"))

	s.expectPushed("main", notes, formatNotes("alice", "alice"))
	s.expectPushed("main", "other.txt", "bob\n")
}

func TestResendSendsAnEditOfOtherLinesAfterAChangeThatTheBranchShares(t *testing.T) {
	s, alice, _, restore := startStudioWithLostEdit(t)
	alice.CommitFile(notes, formatNotes("alice", "alice"))
	alice.RunGit("push")
	restore()
	carol := s.joinWithClone("carol", "a")
	carol.CommitFile(notes, formatNotes("alice", "last"))
	carol.CommitFile("other.txt", "carol\n")
	carol.RunGit("push")

	alice.runCausal("resend")

	s.expectPushed("main", notes, formatNotes("alice", "alice"))
	alice.expectNothingToResend()
}
