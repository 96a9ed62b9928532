package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRescueTakesTheReservedNameIfABranchClashesWithTheUsualOne(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("push", "origin", "HEAD:refs/heads/Rescue/mission")
	bob.WriteFile(harbor, "bob's edit")
	alice.edit(harbor, "harbor v1")

	bob.runCausal("rescue")

	branch := bob.RunGit("branch", "--list", "--format=%(refname:short)", "causal-rescue/bob/*")
	studio.expectPushed(branch, harbor, "bob's edit")
	bob.RunGit("push", "origin", "--delete", branch)
}

func TestEveryLoginHasValidRescueBranchNames(t *testing.T) {
	t.Parallel()
	shell := testcluster.NewShell(t)
	for _, user := range []string{"anna.lock", "a..b", "anna."} {
		for _, prefix := range pushcheck.ListRescuePrefixes(user) {
			shell.RunGit("check-ref-format", "refs/heads/"+prefix+"1")
		}
	}
	require.Equal(t, "rescue/anna.berg/", pushcheck.ListRescuePrefixes("anna.berg")[0], "existing rescue branches keep their owner")
}
