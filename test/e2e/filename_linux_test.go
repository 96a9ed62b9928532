package e2e_test

import "testing"

// Only Linux stores a file name that is not UTF-8.
func TestAFileWhoseNameIsNotUTF8IsLockedByItsQuotedName(t *testing.T) {
	const path, quotedPath = "Caf\xe9.umap", `"Caf\xe9.umap"`
	clone := newHTTPFixture(t).Clone("alice", "a")
	clone.CommitFile(path, "cafe 0")
	clone.RunGit("push")
	clone.CommitFile(path, "cafe 1")
	clone.RunExpectingFailure("git lfs lock '"+quotedPath+"'", "git", "push")
	clone.RunGit("lfs", "lock", quotedPath)
	clone.RunGit("push")
	clone.RunGit("lfs", "unlock", quotedPath)
}
