package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedBranchKeepsItsScopeAfterAnotherScopeMergedIt(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("scope", "create", "release")
	studio.startBranch("carol", "props", "main")
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("fetch")
	bob.RunGit("switch", "release")
	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	bob.RunGit("push", "origin", "--delete", "props")

	output := alice.runCausal("lock", crate)

	require.Contains(t, output, "Branch props shares the locks of scope default.")
}
