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

func TestSyncRefusalOffersSubmitIfItHasAnotherWorkingChoice(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{
		"rebase": "git rebase origin/main",
		"amend":  "git causal edit " + harbor + " && echo v2 > " + harbor + " && git commit --all --amend --no-edit",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := submitJunkAndEdit(s)
			s.startBranch("bob", "crates", "main").edit(crate, "crate v1")
			alice.Run("sh", "-c", rewrite)

			refusal := alice.expectRefusal(exitLocalEdits, "lock", "--sync", crate)

			require.Contains(t, listCures(refusal), "git causal submit")
			cures := alice.expectRewriteRefusal()
			alice.Run("sh", "-c", cures[len(cures)-1])
			alice.runCausal("lock", "--sync", crate)
			alice.expectFile(crate, "crate v1")
		})
	}
}
