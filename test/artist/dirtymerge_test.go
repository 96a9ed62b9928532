package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The uncommitted edit would otherwise pass for the resolution of the conflict, and replace the newer edit.
func TestPullDoesNotLeaveAnUncommittedEditInAConflict(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.CommitFile(harbor, "bob's edit")
	bob.WriteFile(harbor, "bob's second edit")

	bob.RunExpectingFailure("would be overwritten", "git", "pull")

	require.Empty(t, bob.RunGit("ls-files", "--unmerged"))
	bob.expectFile(harbor, "bob's second edit")
	bob.runCausal("rescue", harbor)
	require.Equal(t, "bob's second edit", bob.readRescued(harbor))
	bob.expectFile(harbor, "harbor v1")
}
