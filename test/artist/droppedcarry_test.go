package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatMoveWithSidecar returns the shell command that commits the move of source and its sidecar.
func formatMoveWithSidecar(source, destination string) string {
	return fmt.Sprintf("git mv %[1]s %[2]s && git mv %[1]s.meta %[2]s.meta && git commit -m Move", source, destination)
}

func TestSidecarFollowsItsAssetWhenAMergeLosesTheCarryOfAMoveBack(t *testing.T) {
	const moved = "Maps/Moved.umap"
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "lighting")
	bob.submitSettings(0, 512)
	alice.Run("sh", "-c", "git causal lock --sync "+harbor+" && "+formatMoveWithSidecar(harbor, moved)+" && git causal submit")
	alice.Run("sh", "-c", "git switch -c props && git causal lock "+moved+" && "+formatMoveWithSidecar(moved, harbor)+" && git causal submit")
	bob.runCausal("lock", "--take", harbor)
	bob.CommitFile(notes, "second notes")
	bob.runCausal("merge", "main")
	require.Equal(t, harborMeta, bob.RunGit("ls-files", "*.meta"))

	bob.runCausal("unlock", harbor)
	bob.runCausal("submit")

	require.Equal(t, moved+"\n"+moved+".meta", bob.RunGit("ls-files", harbor+"*", moved+"*"))
	s.expectPushed("lighting", moved+".meta", formatSettings(harborGUID, 0, 512))
}
