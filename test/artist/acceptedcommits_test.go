package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueDoesNotCopyTheAcceptedCommitsOfARewoundBranch(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", harbor, crate)
	bob.WriteFile(harbor, "harbor v1")
	bob.WriteFile(crate, "retracted crate")
	bob.runCausal("submit", "-m", "Edit two files")
	bob.runCausal("retract", crate)
	bob.runCausal("lock", harbor)
	bob.CommitFile(harbor, "harbor v2")
	bob.CommitFile(notes, "new\n")
	alice.CommitFile("other.txt", "other\n")
	alice.RunGit("push", "--force", "origin", "main:props")

	bob.runCausal("rescue", harbor)

	// A copy of the first commit would be a new edit of crate, and need its lock.
	publishCommand := listCures(bob.expectRefusal(exitLocalEdits, "submit"))[1]
	bob.Run("sh", "-c", publishCommand)
	s.expectPushed("props", crate, "crate v0")
	bob.expectFile(harbor, "harbor v1")
	bob.expectFile(notes, "new\n")
}

func TestOwnCommitsPushedFromAnotherCloneAreNotRebased(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"lock", "--sync", docks}, {"submit"}, {"rescue", notes}} {
		t.Run(arguments[0], func(t *testing.T) {
			s := newStudio(t)
			desktop, laptop := s.joinWithClone("bob", "a"), artist{s.cluster.NewUserShell("bob"), t}
			laptop.runCausal("clone", s.GetURL("b"), "game", "--single-branch")
			laptop = laptop.enter("game")
			desktop.RunGit("switch", "--create", "props")
			revision := desktop.edit(harbor, "harbor v1")
			s.join("alice", "a").edit(docks, "docks v1")
			laptop.RunGit("fetch", "origin", revision)
			laptop.RunGit("merge", "--ff-only", revision)
			laptop.CommitFile(notes, "new\n")

			laptop.runCausal(arguments...)

			require.Equal(t, revision, laptop.RunGit("merge-base", revision, "HEAD"))
			laptop.expectFile(docks, "docks v1")
		})
	}
}

func TestSubmitAsksAboutTheAcceptedCommitsThatAForcedUpdateRebased(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.edit(harbor, "harbor v1")
	bob.edit(crate, "crate v1")
	alice.edit(docks, "docks v1")
	alice.RunGit("fetch")
	alice.RunGit("switch", "props")
	alice.RunGit("rebase", "main")
	alice.RunGit("push", "--force")
	bob.RunGit("fetch")
	bob.CommitFile(notes, "new\n")

	bob.runCure(bob.RunExpectingFailure("A forced push has removed commits", "git", "causal", "submit"))

	require.Equal(t, alice.GetRevision("HEAD"), bob.RunGit("rev-parse", "HEAD^@"))
}
