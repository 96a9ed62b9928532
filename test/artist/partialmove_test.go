package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncNamesTheLastPathOfTheMovesThatItTakes(t *testing.T) {
	studio := newStudio(t)
	bob, alice := studio.joinWithClone("bob", "b"), studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	alice.submitMove(port, "Maps/Marina.umap")
	alice.submitDelete("Maps/Marina.umap")

	output := bob.runCausal("lock", "--take", harbor)

	bob.expectFile(port, "harbor v0")
	require.Contains(t, output, "The file that you had at "+harbor+" is now at "+port)
}
