package artist_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletedBranchKeepsItsScopeAfterAnotherScopeMergedIt(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	bob.runCausal("scope", "create", "release")
	studio.startBranch("carol", "props", "main")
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
	a = a.enter(".")
	a.Environment = append(a.Environment, "GIT_COMMITTER_DATE="+time.Now().Add(-time.Hour).Format(time.RFC3339))
	a.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	a.RunGit("switch", "release")
	a.RunGit("switch", "-c", "hotfix")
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

	require.Contains(t, bob.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope default.")
	bob.expectRefusal(exitHeld, "lock", harbor)
}

func TestReusedNameOfAnUnpushedBranchLocksInTheScopeOfItsNewParent(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.abandonReleaseBranch()
	studio.joinWithClone("carol", "c").runCausal("lock", harbor)
	alice.RunGit("switch", "-c", "hotfix")

	require.Contains(t, alice.expectRefusal(exitHeld, "lock", harbor), "carol")
	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope default.")
}

func TestStockRequestsIgnoreARegistrationWithAnotherHistory(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.abandonReleaseBranch()
	alice.edit(crate, "crate v1")
	alice.RunGit("switch", "-c", "hotfix")

	alice.RunExpectingFailure("Push it first", "git", "lfs", "lock", harbor)
	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope default.")
}

func TestTwoUsersRegisterOneNameInDifferentScopes(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	alice.RunGit("switch", "--no-track", "-c", "hotfix", "origin/release")
	alice.runCausal("lock", harbor)
	bob.RunGit("switch", "-c", "hotfix")
	require.Contains(t, bob.runCausal("lock", harbor), "scope default")
	alice.CommitFile(harbor, "harbor fix")

	require.Contains(t, alice.RunGit("push", "-u", "origin", "hotfix"), "Branch hotfix is in scope release.")
}
