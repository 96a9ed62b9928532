package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceCombinesWaitAndTakeForAHeldDestination(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"--wait", "--take"} {
		t.Run(option, func(t *testing.T) {
			const ship = "Ships/Harbor.umap"
			studio := newStudio(t)
			alice := studio.startBranch("alice", "props", "main")
			alice.runCausal("lock", harbor, docks)
			alice.WriteFile(ship, alice.ReadFile(harbor))
			alice.WriteFile("Ships/Docks.umap", alice.ReadFile(docks))
			alice.RunGit("rm", harbor, docks)
			alice.runCausal("submit", "-m", "Move the maps")
			alice.runCausal("lock", "Ships")
			bob := studio.joinWithClone("bob", "b")

			refusal, err := bob.TryRun("git", "causal", "lock", option, "Maps")

			require.Error(t, err)
			require.Contains(t, listCures(refusal), "git causal lock --wait --take Maps")
			waiter := bob.startCausal("lock", "--wait", "--take", "Maps")
			waiter.waitForOutput("which alice holds")
			alice.runCausal("unlock", "--all")
			waiter.expectExit(0)
			bob.expectFile(ship, "harbor v0")
		})
	}
}
