package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitLandsASubtreeWithAssets(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.runCausal("lock", harbor)
	attributes := bob.ReadFile(".gitattributes")
	bob.RunGit("switch", "--orphan", "library")
	bob.CommitFile(".gitattributes", attributes)
	bob.CommitFile(harbor, "the library's harbor")
	bob.CommitFile(port, "the library's port")
	bob.RunGit("switch", "main")
	// This is the commit that "git subtree add" makes, which not every Git installation has.
	bob.RunGit("merge", "--strategy=ours", "--no-commit", "--allow-unrelated-histories", "library")
	bob.RunGit("read-tree", "-u", "--prefix=Vendor", "library")
	bob.RunGit("commit", "--quiet", "-m", "Add the library")

	require.NotContains(t, bob.runCausal("status"), "git causal rescue")
	bob.runCausal("submit")

	studio.expectPushed("main", "Vendor/"+port, "the library's port")
	studio.expectPushed("main", harbor, "harbor v0")
}
