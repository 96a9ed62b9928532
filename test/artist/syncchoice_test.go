package artist_test

import "testing"

// The lock of town has carried its head. A sync of another file takes that head again, and merges the user's commits with it.
func TestSyncKeepsTheChoiceOfAnUnpushedMerge(t *testing.T) {
	s := newStudio(t)
	_, bob := divergeBeforeLocks(s)
	bob.CommitFile(notes, "by bob\n")
	bob.RunGit("push")
	editTownOnLighting(s)
	alice := s.joinWithClone("alice", "b")
	alice.RunGit("switch", "-c", "docks")
	alice.edit(docks, "docks v1")
	alice.RunGit("switch", "-c", "props", "origin/props~2")
	alice.RunGit("branch", "--set-upstream-to", "origin/props")
	alice.CommitFile(notes, "by alice\n") // Its conflict keeps the lock from pulling.
	alice.runCausal("lock", "--take", town)
	alice.RunExpectingFailure("conflicts", "git", "causal", "merge", "--theirs", town)
	alice.CommitFile(notes, "by both\n")
	alice.expectFile(town, formatScene("bob", "8"))

	alice.runCausal("lock", "--sync", docks)

	alice.expectFile(town, formatScene("bob", "8"))
	alice.expectFile(docks, "docks v1")
	alice.RunExpectingFailure("discards", "git", "causal", "submit")
	alice.runCausal("submit", "--overwrite")
	s.expectPushed("props", town, formatScene("bob", "8"))
}
