package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// rejectMoveOfRelease returns a user on main, which has edited harbor and rejected the moves of branch fix in scope release,
// and a user on fix, which has then edited the last of destinations.
func rejectMoveOfRelease(studio *studio, destinations ...string) (alice, bob artist) {
	studio.join("admin", "c").runCausal("scope", "create", "release")
	alice, bob = studio.join("alice", "a"), studio.join("bob", "a")
	bob.RunGit("switch", "--create", "fix")
	bob.RunGit("push", "--set-upstream", "-o", "scope=release", "origin", "fix")
	source := harbor
	for _, destination := range destinations {
		bob.runCausal("lock", source)
		bob.RunGit("mv", source, destination)
		bob.runCausal("submit", "-m", "Move "+source)
		source = destination
	}
	alice.edit(harbor, "harbor v1")
	alice.runCausal("submit", "-m", "Edit on main")
	alice.runCausal("merge", "fix", "--ours", harbor)
	alice.runCausal("submit")
	bob.edit(source, "harbor v2")
	bob.runCausal("submit", "-m", "Edit on fix")
	return alice, bob
}

func TestMergeConflictsWhenAnotherScopeEditsTheDestinationOfARejectedMove(t *testing.T) {
	studio := newStudio(t)
	alice, bob := rejectMoveOfRelease(studio, movedHarbor, port)

	require.Contains(t, alice.expectRefusal(exitLocalEdits, "merge", "fix"), harbor)
	bob.RunGit("push", "-o", "scope=release", "origin", "fix:before-merge")
	bob.runCausal("merge", "main", "--ours", port)
	bob.runCausal("submit")
	bob.expectAbsent(harbor)
	alice.runCausal("merge", "before-merge", "--theirs", port)
	alice.runCausal("submit", "--overwrite")

	studio.expectPushed("main", port, "harbor v2")
	alice.expectAbsent(harbor)
}
