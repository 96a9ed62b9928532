package artist_test

import "testing"

func TestNameFromAnUnrelatedHistoryMustSuitWindows(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.RunGit("switch", "--orphan", "library")
	alice.CommitFile("Library/aux.c", "int aux;\n")
	alice.RunGit("switch", "main")
	alice.RunGit("merge", "--allow-unrelated-histories", "library")

	alice.RunExpectingFailure("cannot be checked out on Windows", "git", "push")
	alice.RunGit("mv", "Library/aux.c", "Library/auxiliary.c")
	alice.RunGit("commit", "--message", "Rename aux.c")
	alice.RunGit("push")

	s.expectPushed("main", "Library/auxiliary.c", "int aux;\n")
}
