package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCherryPickOfAnAssetConflictsWithEveryLaterVersion(t *testing.T) {
	t.Parallel()
	for name, laterContents := range map[string][]string{
		"later edit":             {"harbor v3"},
		"earlier version":        {"harbor v0"},
		"edit of that version":   {"harbor v0", "harbor v3"},
		"later edit is restored": {"harbor v3", "harbor v0", "harbor v3"},
	} {
		t.Run(name, func(t *testing.T) {
			alice := newStudio(t).joinWithClone("alice", "a")
			alice.edit(harbor, "harbor v1")
			alice.runCausal("lock", harbor)
			alice.WriteFile(harbor, "harbor v2")
			alice.WriteFile(notes, "picked\n")
			alice.runCausal("submit", "-m", "Edit two files")
			picked := alice.GetRevision("HEAD")
			alice.RunGit("restore", "--source", "HEAD~", notes)
			alice.runCausal("submit", "-m", "Revert the notes")
			for _, content := range laterContents {
				alice.edit(harbor, content)
			}

			output, err := alice.TryRun("git", "cherry-pick", picked)

			require.Error(t, err, output)
			require.NotEmpty(t, alice.RunGit("ls-files", "--unmerged", harbor))
			alice.expectFile(harbor, laterContents[len(laterContents)-1])
		})
	}
}
