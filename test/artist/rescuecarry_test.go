package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueOfACarriedMoveIncludesTheFileCreatedAtItsEnd(t *testing.T) {
	const retractedPath, deletedPath = "Props/Retracted.uasset", "Props/Deleted.uasset"
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "b")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", crate)
	bob.RunGit("mv", crate, retractedPath)
	bob.runCausal("submit", "-m", "Move the crate")
	bob.runCausal("retract", "--branch", "props")
	alice.runCausal("lock", crate)
	alice.RunGit("mv", crate, deletedPath)
	alice.runCausal("submit", "-m", "Move the crate elsewhere")
	alice.runCausal("lock", deletedPath)
	alice.RunGit("rm", "--quiet", deletedPath)
	alice.runCausal("submit", "-m", "Delete the crate")
	bob.runCausal("lock", "--take", deletedPath)
	bob.WriteFile(deletedPath, "crate v1")

	output := bob.runCausal("rescue", retractedPath)

	require.Contains(t, output, deletedPath+"\n  your version:")
	bob.expectChanges()
	bob.expectFile(retractedPath, "crate v0")
}

func TestConflictingSubmitOfACarryAdvisesARescueThatSelectsIt(t *testing.T) {
	const harborCopy, docksCopy = "Copies/Harbor.umap", "Copies/Docks.umap"
	s := newStudio(t)
	alice, bob, carol := s.startBranch("alice", "props", "main"), s.joinWithClone("bob", "b"), s.join("carol", "c")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("rm", "--quiet", harbor, docks)
	alice.runCausal("submit", "-m", "Delete the maps")
	bob.runCausal("lock", "--take", harbor, docks)
	// Equal content connects the new files to the carried deletes, so the submit publishes those.
	bob.WriteFile(harborCopy, "harbor v0")
	bob.WriteFile(docksCopy, "docks v0")
	bob.RunGit("add", "Copies")
	bob.RunGit("commit", "--message", "Copy the maps")
	bob.CommitFile(notes, "bob\n")
	s.join("admin", "a").runCausal("unlock", "--force", "--reason", "needed", harbor, docks)
	alice.runCausal("retract", "--branch", "props")
	carol.edit(harbor, "harbor v1")
	carol.edit(docks, "docks v1")

	refusal := bob.expectRefusal(exitLocalEdits, "submit")

	require.Contains(t, refusal, "Save them all:  git causal rescue "+docks+" "+harbor+"\n")
	bob.runCure(refusal)
	bob.runCausal("submit")
	s.expectPushed("main", notes, "bob\n")
	bob.expectFile(harbor, "harbor v1")
}
