package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of these refusals once advised a command that led back to it, or that lost work.

func TestRescueRemovesARetractedEditThatAFastForwardBroughtIn(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.edit(harbor, "harbor v1")
	bob.edit(docks, "docks v1")
	alice.RunGit("pull", "origin", "props")
	bob.runCausal("retract", harbor)
	bob.edit(harbor, "harbor v2")

	alice.expectRefusal(exitBehind, "submit")
	alice.runCausal("rescue", harbor)
	alice.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v0")
	studio.expectPushed("main", docks, "docks v1")
}

func TestRevertKeepsTheLiveEditBelowARetractedOne(t *testing.T) {
	bob := newStudio(t).joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	first := bob.edit(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
	bob.edit(harbor, "harbor v3")
	bob.runCausal("retract", harbor)

	bob.RunExpectingFailure("CONFLICT", "git", "revert", "--no-edit", first)
}

func TestBranchOfAnAmbiguousScopeGetsOneBeforeItsEditIsLocked(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.join("bob", "b")
	alice.runCausal("scope", "create", "release")
	alice.edit(docks, "docks v1")
	bob.RunGit("switch", "-c", "props")
	bob.CommitFile(harbor, "harbor v1")

	refusal := bob.RunExpectingFailure("ambiguous", "git", "push", "origin", "props")
	bob.RunExpectingFailure("without holding its lock", "sh", "-c", listCures(refusal)[0])
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("push", "origin", "props")

	studio.expectPushed("props", harbor, "harbor v1")
}

func TestAdviceOfAForbiddenAttributeMakesTheBranchPushable(t *testing.T) {
	studio := newStudio(t)
	bob := studio.join("bob", "b")
	bob.CommitFile(notes, "bob's notes\n")
	bob.CommitFile(".gitattributes", bob.ReadFile(".gitattributes")+"*.umap -lockable\n")

	bob.runRemoteAdvice(bob.RunExpectingFailure("only an admin", "git", "push"), "to the attributes:")
	bob.RunGit("push")

	studio.expectPushed("main", notes, "bob's notes\n")
}

func TestRescueOffersNoRawRestoreOfAMovedFile(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	alice.submitMove(harbor, "Maps/Bay.umap")
	bob.CommitFile(harbor, "a stale edit")

	output := bob.runCausal("rescue")

	require.Contains(t, output, "your version:")
	require.NotContains(t, output, "git restore")
	commands := listCures(output)
	bob.Run("sh", "-c", commands[len(commands)-1])
	bob.expectFile("Maps/Bay.umap", "a stale edit")
	bob.expectAbsent(harbor)
}

func TestMergeDropsARetractedCarryWhoseLockWasForced(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	admin := s.join("admin", "a")
	admin.runCausal("unlock", "--force", "--reason", "needed", harbor)
	s.alice.runCausal("retract", harbor)
	admin.edit(harbor, "harbor v2")

	s.bob.runCausal("merge")

	s.bob.expectFile(harbor, "harbor v2")
}

func TestMergeTakesTheRevivedTargetOfADeletedRedirector(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, portRedirector)
	bob.WriteFile(port, "port v1")
	bob.runCausal("submit", "-m", "Move the harbor")
	for _, path := range []string{harbor, port} {
		bob.runCausal("lock", path)
		bob.RunGit("rm", "--quiet", path)
		bob.runCausal("submit", "-m", "Delete "+path)
	}
	bob.runCausal("retract", port)

	alice.runCausal("merge", "props")
	alice.runCausal("submit")

	studio.expectPushed("main", port, "port v1")
}

func TestARetractedEditCannotBeDeletedAndItsLiveDestinationLands(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.submitMove(harbor, port)
	bob.edit(port, "port v1")
	bob.runCausal("retract", port)
	bob.RunGit("rm", "--quiet", port)
	bob.RunGit("commit", "-m", "Delete the port")
	bob.RunExpectingFailure("newer edit", "git", "push", "origin", "props")

	alice.runCausal("merge", "props")
	alice.runCausal("submit")

	studio.expectPushed("main", port, "harbor v0")
}

func TestMergeRemovesARetractedEditOfADeletedBranch(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.edit(harbor, "harbor v1")
	bob.RunGit("push", "origin", "--delete", "props")
	alice.edit(docks, "docks v1")
	bob.RunGit("switch", "main")
	bob.RunGit("pull")
	bob.RunGit("merge", "--no-edit", "props")
	bob.runCausal("retract", harbor)

	bob.runCausal("merge")
	bob.runCausal("submit")

	studio.expectPushed("main", harbor, "harbor v0")
}
