package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubmitOfADeletedBranchKeepsItsPublishedCarry(t *testing.T) {
	studio := newStudio(t)
	studio.startBranch("alice", "lighting", "main").edit(harbor, "harbor v1")
	bob := studio.startBranch("bob", "props", "main")
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("submit", "--land")
	bob.edit(docks, "docks v1")
	head := bob.RunGit("rev-parse", "HEAD")
	bob.RunGit("push", "origin", "--delete", "props")

	bob.runCausal("submit")

	studio.expectPushed("props", harbor, "harbor v1")
	require.Equal(t, head, bob.RunGit("rev-parse", "HEAD"))
}
