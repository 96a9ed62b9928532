package submit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
)

// The repetition finds bob's commit as the office's tip.
func TestRepeatedProvisionalSubmitDoesNotMarkADivergedPushAsLanded(t *testing.T) {
	t.Parallel()
	cluster, repository, carol, _ := startProvisionalSubmit(t)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	alice.CommitFile("bob.txt", "alice's edit\n")
	alice.RunGit("push")
	bob.CommitFile("bob.txt", "bob's edit\n")
	repotest.PushProvisionally(t, bob, "main")
	repotest.PushProvisionally(t, carol, "HEAD:refs/for/main")

	cluster.Heal()
	cluster.WaitForReplicas("c")
	// The submit waits for the replay.
	bob.RunExpectingFailure("bob.txt also changed on branch main", "git", "push", "origin", "HEAD:refs/for/main")
	require.Len(t, repotest.ListDiverged(t, repository, "bob"), 1)
	require.Empty(t, repotest.ListDiverged(t, repository, "carol"))
}
