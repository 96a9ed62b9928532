package artist_test

import "testing"

// Git takes the new sidecar at the old path for an edit of the moved one, and no chain records the move.
func TestMergeKeepsTheGUIDOfAFileThatBothSidesMoved(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "a")
	addTree(bob)
	alice := studio.startBranch("alice", "props", "main")
	alice.runCausal("lock", oldTree)
	alice.RunGit("rm", oldTree, oldTree+".meta")
	alice.runCausal("submit", "-m", "Delete the tree")
	alice.WriteFile(newTree+".meta", treeSidecar)
	alice.WriteFile(newTree, "\x00rewritten by the editor")
	alice.runCausal("submit", "-m", "Add the tree at another path")
	bob.runCausal("merge", "--squash", "props")
	bob.runCausal("submit")
	otherSidecar := "fileFormatVersion: 2\nguid: fedcba9876543210fedcba9876543210\n"
	alice.WriteFile(oldTree, "\x00another tree")
	alice.WriteFile(oldTree+".meta", otherSidecar)
	alice.runCausal("submit", "-m", "Add another tree")
	bob.runCausal("lock", "--sync", oldTree)
	bob.RunGit("mv", oldTree, "Assets/bush.png")
	bob.RunGit("mv", oldTree+".meta", "Assets/bush.png.meta")
	bob.runCausal("submit", "-m", "Move the other tree")

	bob.runCausal("merge", "props")

	bob.expectFile(newTree+".meta", treeSidecar)
	bob.expectFile("Assets/bush.png.meta", otherSidecar)
}
