package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCherryPickConflictsOnlyIfTheLaterVersionLacksThePickedEdit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		laterContents []string
		isConflict    bool
	}{
		"later edit":             {[]string{"harbor v3"}, false},
		"earlier version":        {[]string{"harbor v0"}, true},
		"edit of that version":   {[]string{"harbor v0", "harbor v3"}, true},
		"later edit is restored": {[]string{"harbor v3", "harbor v0", "harbor v3"}, false},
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
			for _, content := range test.laterContents {
				alice.edit(harbor, content)
			}

			output, err := alice.TryRun("git", "cherry-pick", picked)

			require.Equal(t, test.isConflict, err != nil, output)
			require.Equal(t, test.isConflict, alice.RunGit("ls-files", "--unmerged", harbor) != "")
			alice.expectFile(harbor, test.laterContents[len(test.laterContents)-1])
		})
	}
}
