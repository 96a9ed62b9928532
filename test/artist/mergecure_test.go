package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeWithTextConflictsAdvisesACommitOfAFileThatEqualsItsResult(t *testing.T) {
	studio := newStudio(t)
	carol := divergeWithTextConflict(studio)
	carol.WriteFile(port, "port v1")
	carol.runCausal("submit", "-m", "Add the port")
	bob := studio.joinWithClone("bob", "b")
	bob.WriteFile(port, "port v1")

	cure := listCures(bob.expectRefusal(exitLocalEdits, "merge", "props"))[0]

	bob.RunExpectingFailure("these text files have conflicts", "sh", "-c", cure)
	bob.expectChanges("M  "+harbor, "UU "+notes)
}

func TestSyncAdvisesNoMergeOfABranchThatOnlyHeadContains(t *testing.T) {
	studio := newStudio(t)
	_, bob := divergeBeforeLocks(studio)
	bob.RunGit("fetch")
	bob.RunGit("reset", "--hard", "origin/main")

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", town)

	require.NotContains(t, listCures(refusal), "git causal merge main")
	bob.runCure(refusal)
	bob.runCausal("submit", "-m", "Keep the town")
	studio.expectPushed("props", town, formatScene("bob", "8"))
}
