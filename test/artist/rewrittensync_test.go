package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncRefusalOffersOnlyTheMergeIfTheForcedPushWouldFail(t *testing.T) {
	s := newStudio(t)
	alice := submitJunkAndEdit(s)
	alice.runCausal("retract", "--branch", "props", "--reason", "obsolete", harbor)
	alice.RunGit("rebase", "origin/main")

	refusal := alice.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)

	require.Len(t, listCures(refusal), 1, refusal)
	alice.runCure(refusal)
	s.expectLocks(harbor + ":alice")
}

// refuseSyncAfterRewrite returns alice, whose pushed branch rewrite has changed, and the refusal of her sync.
func refuseSyncAfterRewrite(t *testing.T, rewrite string) (alice artist, refusal string) {
	s := newStudio(t)
	alice = submitJunkAndEdit(s)
	s.startBranch("bob", "crates", "main").edit(crate, "crate v1")
	alice.Run("sh", "-c", rewrite)
	return alice, alice.expectRefusal(exitLocalEdits, "lock", "--sync", crate)
}

func TestSyncRefusalOffersSubmitIfItHasAnotherWorkingChoice(t *testing.T) {
	alice, refusal := refuseSyncAfterRewrite(t, "git causal edit "+harbor+" && echo v2 > "+harbor+" && git commit --all --amend --no-edit")

	require.Contains(t, listCures(refusal), "git causal submit")
	cures := alice.expectRewriteRefusal()
	alice.Run("sh", "-c", cures[len(cures)-1])
	alice.runCausal("lock", "--sync", crate)
	alice.expectFile(crate, "crate v1")
}

func TestSyncRefusalOfARebasedBranchOffersOnlyTheMerge(t *testing.T) {
	alice, refusal := refuseSyncAfterRewrite(t, "git rebase origin/main")

	require.Equal(t, []string{"git causal merge && git causal lock --sync " + crate}, listCures(refusal))
	alice.runCure(refusal)
	alice.expectFile(crate, "crate v1")
}
