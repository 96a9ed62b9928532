package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncAsksBeforeReplacingAnOffChainEditThatAnUnpushedMergeKept(t *testing.T) {
	t.Parallel()
	for name, mergeCommand := range map[string]string{
		"merge":            "git merge --no-edit origin/main",
		"rebase and merge": "git rebase origin/main && git causal merge",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			_, bob := divergeBeforeLocks(s)
			bob.RunGit("fetch")
			bob.Run("sh", "-c", mergeCommand)

			refusal := bob.expectRefusal(exitBehind, "lock", "--sync", town)

			require.Contains(t, refusal, "while it needed no lock")
			bob.expectFile(town, formatScene("bob", "8"))
			bob.runCure(refusal)
			// The server takes the merges of the off-chain version for discards.
			bob.runCausal("submit", "--overwrite", "-m", "Keep the edit")
			s.expectPushed("props", town, formatScene("bob", "8"))
		})
	}
}

// takeOverRebasedEdit leaves bob with a carry of town on top of a rebased copy of his off-chain edit.
func takeOverRebasedEdit(s *studio, cureIndex int) artist {
	_, bob := divergeBeforeLocks(s)
	bob.RunGit("fetch")
	bob.Run("sh", "-c", "git rebase origin/main && git causal merge")
	bob.Run("sh", "-c", listCures(bob.expectRefusal(exitBehind, "lock", "--sync", town))[cureIndex])
	return bob
}

func TestSubmitRefusesToPublishACarryOverAnEditWhoseRestoreIsUncommitted(t *testing.T) {
	s := newStudio(t)
	bob := takeOverRebasedEdit(s, 0)

	bob.WriteFile("other.txt", "other\n")
	bob.expectRefusal(exitLocalEdits, "submit", "--overwrite", "--land", "-m", "Add a file", "other.txt")
	refusal := bob.expectRefusal(exitLocalEdits, "submit", "--overwrite")

	s.expectPushed("props", town, formatScene("bob", "8"))
	bob.runCure(refusal)
	bob.expectChanges()
	s.expectPushed("props", town, formatScene("bob", "8"))
	s.expectLocks()
}

func TestSubmitPublishesACarryOverADiscardedRebasedEdit(t *testing.T) {
	s := newStudio(t)
	bob := takeOverRebasedEdit(s, 1)

	bob.runCausal("submit", "--overwrite")

	s.expectPushed("props", town, formatScene("1", "8"))
}
