package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// omitLostEdit returns bob after a resend that has sent his note, and omitted alice's earlier edit.
func omitLostEdit(t *testing.T) (_ *studio, alice, bob artist) {
	studio, restore := startRestorableStudio(t)
	alice, bob = studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("pull")
	bob.WriteFile(notes, "bob\n")
	bob.runCausal("submit", "-m", "Rewrite the notes")
	restore()
	require.Contains(t, bob.runCausal("resend"), "Commits of alice that are still missing: 1")
	return studio, alice, bob
}

func TestResendAllSendsTheCommitsThatAnEarlierResendOmitted(t *testing.T) {
	studio, _, bob := omitLostEdit(t)
	bob.expectNothingToResend()
	bob.WriteFile(notes, "later\n")
	bob.runCausal("submit", "-m", "Rewrite the notes again")

	require.Contains(t, bob.runCausal("resend", "--all"), "Commits sent to main again: 1")

	studio.expectPushed("main", harbor, "harbor v1")
	studio.expectPushed("main", notes, "later\n")
	bob.expectFile(harbor, "harbor v1")
	studio.expectLocks()
	require.Empty(t, bob.listKeptRefs())
	require.Contains(t, bob.runCausal("resend", "--all"), "Nothing to resend")
}

func TestResendAllDoesNotRepeatAnOmittedCommitThatItsAuthorHasResent(t *testing.T) {
	studio, alice, bob := omitLostEdit(t)
	alice.runCausal("resend")
	alice.edit(harbor, "harbor v2")

	require.NotContains(t, bob.runCausal("resend", "--all"), "Commits sent")

	studio.expectPushed("main", harbor, "harbor v2")
	require.Empty(t, bob.listKeptRefs())
}

func TestResendAllDoesNotRepeatAnOwnCommitThatWasResentAndRemoved(t *testing.T) {
	studio, restore := startRestorableStudioWith(t, func(admin artist) { admin.RunGit("push", "origin", "main:refs/heads/side") })
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.RunGit("switch", "side")
	alice.CommitFile("alice.txt", "lost\n")
	alice.RunGit("push")
	bob.RunGit("fetch")
	bob.RunGit("switch", "side")
	bob.CommitFile("secret.txt", "secret\n")
	bob.RunGit("push")
	restore()
	bob.runCausal("resend")
	bob.RunGit("reset", "--hard", "HEAD~")
	bob.RunGit("push", "--force")

	bob.runCausal("resend", "--all")

	require.Equal(t, "alice.txt", studio.join("carol", "a").RunGit("diff", "--name-only", "main", "origin/side"))
}
