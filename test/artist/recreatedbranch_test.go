package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedBranchKeepsItsScopeAfterAnotherScopeMergedIt(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("scope", "create", "release")
	bob.RunGit("push", "-o", "scope=default", "origin", "main:refs/heads/props")
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "props")
	alice.edit(harbor, "harbor v1")
	bob.RunGit("fetch")
	bob.RunGit("switch", "release")
	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	bob.RunGit("push", "origin", "--delete", "props")

	output := alice.runCausal("lock", crate)

	require.Contains(t, output, "Branch props shares the locks of scope default.")
}

// abandonReleaseBranch registers the local branch hotfix in a new scope release, and deletes it unpushed.
func (a artist) abandonReleaseBranch() {
	a.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	a.RunGit("switch", "-c", "hotfix", "origin/release")
	require.Contains(a.t, a.runCausal("lock", docks), "scope release")
	a.runCausal("unlock", docks)
	a.RunGit("switch", "main")
	a.RunGit("branch", "-D", "hotfix")
}

func TestRegistrationOfAnotherUserDoesNotDecideTheScope(t *testing.T) {
	studio := newStudio(t)
	studio.joinWithClone("alice", "a").abandonReleaseBranch()
	studio.joinWithClone("carol", "c").runCausal("lock", harbor)
	bob := studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "hotfix")

	bob.runCure(bob.RunExpectingFailure("could join default or release", "git", "push", "-u", "origin", "hotfix"))
	bob.expectRefusal(exitHeld, "lock", harbor)
}

func TestReusedNameOfAnUnpushedBranchLocksInTheScopeOfItsNewParent(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.abandonReleaseBranch()
	studio.joinWithClone("carol", "c").runCausal("lock", harbor)
	alice.RunGit("switch", "-c", "hotfix", "origin/main")

	require.Contains(t, alice.expectRefusal(exitHeld, "lock", harbor), "carol")
	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope default.")
}

func TestStockRequestsIgnoreARegistrationWithAnotherHistory(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.abandonReleaseBranch()
	alice.edit(crate, "crate v1")
	alice.RunGit("switch", "-c", "hotfix")

	alice.RunGit("lfs", "lock", harbor)

	studio.joinWithClone("carol", "a").expectRefusal(exitHeld, "lock", harbor)
	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope default.")
}

func TestTwoUsersRegisterOneNameInDifferentScopes(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	alice.RunGit("switch", "-c", "hotfix", "origin/release")
	alice.runCausal("lock", harbor)
	bob.RunGit("switch", "-c", "hotfix", "origin/main")
	require.Contains(t, bob.runCausal("lock", harbor), "scope default")
	alice.CommitFile(harbor, "harbor fix")

	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope release.")
}
