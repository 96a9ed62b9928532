package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceOfARefusedLockKeepsTakeAndMove(t *testing.T) {
	studio := newStudio(t)
	laptop := studio.startBranch("alice", "props", "main")
	laptop.submitDelete(harbor)
	laptop.runCausal("lock", harbor)
	studio.join("bob", "b").runCausal("lock", docks)
	alice := studio.joinWithClone("alice", "a")

	refusal := alice.expectRefusal(exitHeld, "lock", "--take", "--move", docks, harbor)
	require.Contains(t, listCures(refusal), "git causal lock --take --move "+harbor)

	alice.runCure(alice.expectRefusal(exitHeld, "lock", "--take", harbor))
	alice.expectAbsent(harbor)
}
