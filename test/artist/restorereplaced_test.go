package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfAStashConflictKeepsTheAssetThatReplacedIt(t *testing.T) {
	const movedPath = "Maps/Moved.umap"
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	bob.Run("chmod", "u+w", harbor)
	bob.WriteFile(harbor, "harbor by bob")
	bob.RunGit("stash")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("mv", "--force", docks, harbor)
	alice.runCausal("submit", "-m", "Replace the harbor by the docks")
	alice.runCausal("lock", harbor)
	alice.RunGit("mv", harbor, movedPath)
	alice.runCausal("submit", "-m", "Move the docks")
	docksContent := alice.ReadFile(movedPath)
	bob.RunGit("pull")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
	cures := listCures(bob.runCausal("rescue", harbor))
	bob.RunGit("stash", "drop")

	refusal := bob.RunExpectingFailure("the same asset as "+movedPath, "sh", "-c", cures[len(cures)-1])
	bob.Run("sh", "-c", bob.chooseDestination(refusal, harbor))

	require.Equal(t, docksContent, bob.ReadFile(movedPath))
	require.Equal(t, "harbor by bob", bob.ReadFile(harbor))
}
