package artist_test

import "testing"

func TestLaterSyncsKeepTheCarriedDeleteOfAMovedFile(t *testing.T) {
	studio := newStudio(t)
	bob, alice := studio.joinWithClone("bob", "b"), studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	alice.submitDelete(port)
	alice.edit(docks, "docks v1")
	alice.edit(crate, "crate v1")
	bob.runCausal("lock", "--take", harbor, port)
	bob.runCausal("unlock", port)

	for _, path := range []string{docks, crate} {
		bob.runCausal("lock", "--sync", path)
		bob.expectAbsent(port)
	}
}
