package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncReportsThatAnUnpushedCopyOfARetractedEditStays(t *testing.T) {
	s := newCarryStudio(t)
	carol := s.startBranch("carol", "lighting", "main")
	carol.runCausal("lock", "--sync", harbor)
	carol.WriteFile(harbor, "retracted harbor")
	carol.runCausal("submit", "-m", "Light the harbor")
	s.bob.CommitFile("notes.txt", "notes")
	s.bob.runCausal("submit")
	carol.RunGit("pull", "--rebase", "origin", "main")
	carol.runCausal("merge")
	s.join("admin", "a").runCausal("retract", "--branch", "lighting", "--reason", "abandoned")

	output := carol.runCausal("lock", "--sync", harbor)

	require.Equal(t, "retracted harbor", carol.ReadFile(harbor))
	require.NotContains(t, output, "Took the latest edit")
	require.Contains(t, output, "Your unpushed version of "+harbor+" stays")
	require.Contains(t, output, "retracted by admin:\n  "+harbor+", by carol on branch lighting")
	require.Contains(t, output, "git causal rescue "+harbor+" && git causal lock --sync "+harbor)

	carol.runCausal("rescue", harbor)
	require.Contains(t, carol.runCausal("lock", "--sync", harbor), "Took the latest edit")
	require.Equal(t, s.alice.ReadFile(harbor), carol.ReadFile(harbor))
	carol.WriteFile(harbor, "new harbor")
	require.NotContains(t, carol.runCausal("submit", "-m", "Light the harbor again"), "retracted")
}
