package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusAdvisesEditForAReadOnlyCopy(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.Run("cp", harbor, newAsset)
	alice.Run("chmod", "a-w", newAsset)
	output := alice.runCausal("status")
	require.Contains(t, output, "safe to push, NOT safe to edit\n  The file is read-only.")
	alice.runCure(output)
	alice.expectWritable(newAsset)
	require.Contains(t, alice.runCausal("status"), "safe to edit and to push")
}
