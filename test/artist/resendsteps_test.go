package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestResendLocksAnEditThatFollowsAnotherUsersResentEdit(t *testing.T) {
	t.Parallel()
	for name, startBranch := range map[string]func(bob artist){
		"pulled":  func(bob artist) { bob.RunGit("pull"); bob.RunGit("switch", "-c", "lighting") },
		"carried": func(bob artist) { bob.RunGit("switch", "-c", "lighting") },
	} {
		t.Run(name, func(t *testing.T) {
			studio, restore := startRestorableStudio(t)
			alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
			alice.edit(harbor, "harbor v1")
			startBranch(bob)
			bob.edit(harbor, "harbor v2")
			bob.edit(docks, "docks v1")
			restore()
			bob.runCausal("status")
			alice.runCausal("resend")

			bob.runCausal("resend")

			studio.expectPushed("main", harbor, "harbor v1")
			studio.expectPushed("lighting", harbor, "harbor v2")
			studio.expectPushed("lighting", docks, "docks v1")
			studio.expectLocks()
			require.Empty(t, bob.listKeptRefs())
		})
	}
}

func TestFirstCommandAfterARestoreWorksFromALostBaseRevision(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.edit(docks, "docks v1")
	alice.WriteFile(notes, "alice's notes")
	restore()

	testcluster.RequireContainsAll(t, alice.runCausal("status"), resendAdvice, notes+": uncommitted change")
	testcluster.RequireContainsAll(t, bob.runCausal("lock", crate), resendAdvice, "Locked "+crate)
}
