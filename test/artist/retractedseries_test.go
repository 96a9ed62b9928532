package artist_test

import "testing"

func TestMergeRestoresTheSourceOfSeveralRetractedMoves(t *testing.T) {
	const second, third = "Maps/Second.umap", "Maps/Third.umap"
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, portRedirector)
	alice.WriteFile(port, "port v1")
	alice.RunGit("add", "--all")
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.submitMove(port, second)
	firstRetracted := alice.GetRevision("HEAD")
	alice.submitMove(second, third)
	alice.runCausal("retract", "--revision", firstRetracted, second)
	bob := studio.joinWithClone("bob", "b")

	bob.runCure(bob.runCausal("merge", "props"))

	bob.expectAbsent(third)
	studio.expectPushed("main", port, "port v1")
}
