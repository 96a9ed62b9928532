package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncDoesNotTurnAnUncommittedOlderVersionIntoAnEdit(t *testing.T) {
	t.Parallel()
	const pier = "Maps/Pier.umap"
	for name, path := range map[string]string{"reverted edit": harbor, "reverted create": pier} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
			alice.edit(path, "superseded")
			alice.runCausal("lock", path)
			bob.RunGit("fetch")
			bob.RunGit("restore", "--source", "origin/main", "--staged", "--worktree", path)
			alice.RunGit("revert", "--no-edit", "HEAD")
			alice.runCausal("submit")

			refusal := bob.expectRefusal(exitLocalEdits, "lock", "--take", path)

			require.Contains(t, refusal, "git causal rescue "+path)
			studio.expectLocks()
			bob.runCure(refusal)
			bob.runCausal("lock", "--take", path)
			bob.expectChanges()
		})
	}
}
