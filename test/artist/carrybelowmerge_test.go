package artist_test

import "testing"

func TestDropOfACarryBelowAMergeChangesNoOtherFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.edit(harbor, "harbor v1")
	carol := studio.startBranch("carol", "lighting", "main")
	carol.edit(docks, "docks v1")
	bob := studio.join("bob", "b")
	bob.runCausal("lock", "--sync", harbor)
	bob.RunGit("fetch", "origin")
	bob.RunGit("merge", "--no-edit", "origin/lighting")
	carol.runCausal("retract", "--reason", "abandoned", "--branch", "lighting", docks)

	bob.runCausal("unlock", harbor)

	bob.expectFile(harbor, "harbor v0")
	bob.expectFile(docks, "docks v1")
}
