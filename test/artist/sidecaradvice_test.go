package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A lock of the sidecar, which the pushed branch lacks, would make that text file unmergeable.
func TestRescueAdvisesNoLockOfASidecar(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	addTree(alice)
	bob := studio.join("bob", "a")
	bob.RunGit("merge", "--no-ff", "--no-edit", "origin/props")
	bob.WriteFile(oldTree+".meta", treeSidecar+"scale: 2\n")
	bob.WriteFile(oldTree, "\x00a stale edit")
	bob.RunGit("commit", "--all", "-m", "Edit the tree")
	alice.edit(oldTree, "\x00tree v1")

	output := bob.runCausal("rescue")

	require.Contains(t, listCures(output), "git causal lock --wait "+oldTree)
}
