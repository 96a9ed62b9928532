package artist_test

import "testing"

func TestFileThatADroppedCarryNoLongerDeletesKeepsItsSidecar(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	addTree(alice)
	alice.RunGit("push", "origin", "props:before-move")
	alice.runCausal("lock", oldTree)
	alice.moveTree()
	alice.runCausal("submit", "-m", "Move the tree")
	bob := studio.join("bob", "a")
	bob.runCausal("lock", "--take", oldTree)
	bob.runCausal("merge", "before-move")

	bob.runCausal("submit")

	studio.expectPushedPaths("main", "Assets/*tree*", oldTree, oldTree+".meta")
}

func TestSubmitOfAMergeAboveACarryOfThreeMovesPublishesTheMergedOnes(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	alice.submitMove(port, "Maps/Bay.umap")
	alice.RunGit("push", "origin", "props:two-moves")
	alice.submitMove("Maps/Bay.umap", movedHarbor)
	bob := studio.join("bob", "a")
	bob.runCausal("lock", "--take", harbor)
	bob.runCausal("merge", "two-moves")

	bob.runCausal("submit")

	studio.expectPushedPaths("main", "*.umap", docks, "Maps/Bay.umap")
}
