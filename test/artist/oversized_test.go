package artist_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/object"
)

func TestSubmitRefusesAFileThatIsTooLargeForGit(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.WriteFile("intro.raw", "")
	require.NoError(t, os.Truncate(alice.GetPath("intro.raw"), object.MaxBlobSize+1))
	tip := alice.GetRevision("HEAD")
	refusal := alice.expectRefusal(6, "submit", "-m", "Add the intro")
	require.Contains(t, refusal, "A file above 256 MiB must be in Git LFS: intro.raw")
	require.Contains(t, refusal, `"/intro.raw" filter=lfs`)
	require.Equal(t, tip, alice.GetRevision("HEAD"))

	// Stock Git commits it, and no repetition of the submit can succeed.
	alice.RunGit("-c", "core.bigFileThreshold=1m", "-c", "core.compression=1", "add", "intro.raw")
	alice.RunGit("commit", "--message", "Add the intro")
	require.Contains(t, alice.expectRefusal(6, "submit"), "Remove that file from your unpushed commits")
}
