package artist_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueLockAfterACaseRenameLeavesTheFileReadOnly(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.runCausal("lock", "Maps")
	alice.RunGit("mv", "Maps", "maps")
	alice.runCausal("submit", "-m", "Rename the directory")

	bob.runCausal("lock", "--sync", harbor)

	info, err := os.Stat(bob.GetPath(harbor))
	require.NoError(t, err)
	testcluster.FailIfFixed(t, info.Mode()&0o200 != 0, info.Mode())
}

func TestKnownIssueStatusListsOneOfTwoFilesThatDifferInCase(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.WriteFile("notes.txt", "lower")
	alice.WriteFile("Notes.txt", "upper")

	output := alice.runCausal("status")

	testcluster.FailIfFixed(t, strings.Contains(output, "notes.txt") && strings.Contains(output, "Notes.txt"), output)
	require.Contains(t, output, "otes.txt")
}
