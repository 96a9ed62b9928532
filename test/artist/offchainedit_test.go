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
