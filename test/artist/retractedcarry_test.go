package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitDoesNotPublishTheDestinationOfARetractedCarryAlone(t *testing.T) {
	const pier = "Maps/Pier.umap"
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("lock", "--take", harbor)
	bob.RunGit("lfs", "unlock", "--force", harbor)
	bob.RunGit("lfs", "unlock", "--force", port)
	alice.runCausal("retract", port)
	alice.runCausal("lock", "--sync", harbor)
	bob.RunGit("mv", port, pier)
	bob.RunGit("commit", "-m", "Move the port")
	// A stock clone sends no base revision, so its lock only reserves the name.
	studio.join("bob", "b").RunGit("lfs", "lock", port)
	mainTip := studio.getTip("main")

	bob.expectRefusal(exitBehind, "submit")

	require.Equal(t, mainTip, studio.getTip("main"))
}
