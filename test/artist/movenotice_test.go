package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncNamesThePathThatARetractedMoveReturnsToIfTheAssetMovedOn(t *testing.T) {
	studio := newStudio(t)
	alice := studio.startBranch("alice", "props", "main")
	alice.submitMove(harbor, port)
	alice.runCausal("retract", port)
	studio.join("bob", "a").submitMove(harbor, movedHarbor)

	output := alice.runCausal("lock", "--take", port)

	alice.expectFile(harbor, "harbor v0")
	require.Contains(t, output, "that you had at "+port+" is now at "+harbor)
}
