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
