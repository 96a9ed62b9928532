package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceToFinishAMergeCommitsNoOtherEdit(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.CommitFile(notes, "alice's notes")
	alice.RunGit("push")
	bob.CommitFile(notes, "bob's notes")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob.WriteFile(harbor, "unfinished")

	cures := listCures(bob.expectRefusal(exitUsage, "submit"))
	bob.WriteFile(notes, "resolved")
	bob.Run("sh", "-c", cures[1])

	require.Equal(t, harbor, bob.RunGit("diff", "--name-only", "HEAD"))
}

func TestAdviceAfterAnOfflineSubmitKeepsItsOptions(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	bob.goOffline()
	refusal := bob.expectRefusal(exitOffline, "submit", "--keep-locks", "-m", "Edit")
	bob.goOnline()

	bob.runCure(refusal)

	s.expectPushed("main", harbor, "harbor v1")
	s.expectLocks(harbor + ":bob")
}

func TestAdvisedSubmitInASubdirectoryNamesTheSameFile(t *testing.T) {
	const namesake = "Plugin/" + harbor
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.edit(namesake, "plugin v0")
	bob.runCausal("lock", harbor, namesake)
	bob.WriteFile(harbor, "finished")
	bob.WriteFile(namesake, "unfinished")
	inPlugin := bob.enter("Plugin")

	inPlugin.runCure(inPlugin.expectRefusal(exitLocalEdits, "unlock", "../"+harbor))

	s.expectPushed("main", harbor, "finished")
	s.expectLocks(namesake + ":bob")
}
