package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// unchosenAdvice is in each refusal of an unlanded edit that nobody chose, from the server and from the client.
const unchosenAdvice = "land it on purpose"

func TestAnotherUsersVersionInTheWorkingTreeIsNotPublished(t *testing.T) {
	runForEachCommand(t, func(studio *studio, command string) {
		s := addPropsBranch(studio)
		s.bob.Run("sh", "-c", "git fetch origin props && git checkout FETCH_HEAD -- "+harbor)
		s.bob.WriteFile(notes, "bob's notes")

		refusal := s.bob.RunExpectingFailure(unchosenAdvice, "sh", "-c", command)

		testcluster.RequireContainsAll(s.bob.t, refusal, harbor, "by alice on branch props")
		require.Equal(s.bob.t, s.mainTip, s.getTip("main"))
		s.bob.runCure(refusal)
		s.bob.runCausal("submit")
		s.expectPushed("main", harbor, "harbor v0")
		s.expectPushed("main", notes, "bob's notes")
	}, "git add --all && git causal submit -m Notes", "git causal submit -m Notes", "git commit --all -m Notes && git push")
}

func TestStockPushWithoutSetupPublishesNoCarry(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(notes, "bob's notes")

	// The setting bypasses the remote helper, as a clone without setup does.
	s.bob.RunExpectingFailure("upgrade git-causal", "git", "-c", "remote.origin.vcs=http", "push")

	require.Equal(t, s.mainTip, s.getTip("main"))
	s.bob.runCausal("unlock", harbor)
	s.alice.runCausal("retract", harbor)
}

func TestCarryOfTheUsersOwnEditNeedsAChoice(t *testing.T) {
	s := newCarryStudio(t)
	s.alice.RunGit("switch", "main")
	s.alice.runCausal("lock", "--sync", harbor)

	s.alice.RunExpectingFailure(unchosenAdvice, "git", "push")

	s.alice.runCausal("submit", "--land", harbor)
	s.expectPushed("main", harbor, "harbor v1")
}

func TestSquashedCarryIsRefusedAfterItsLockWasReleased(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("switch", "-c", "side")
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.CommitFile(notes, "bob's notes")
	s.bob.RunGit("switch", "main")
	s.bob.edit(docks, "docks v2")
	s.bob.Run("sh", "-c", "git merge --squash side && git commit -m Notes && git lfs unlock --force "+harbor)

	require.Contains(t, s.bob.expectRefusal(exitLocalEdits, "submit"), unchosenAdvice)

	s.expectPushed("main", harbor, "harbor v0")
}

func TestStockSquashAsksOnlyAboutAnotherUsersEdits(t *testing.T) {
	s := newCarryStudio(t)
	const squash = "git switch main && git fetch origin props && git merge --squash FETCH_HEAD && git commit -m Squash"
	s.bob.Run("sh", "-c", squash)
	require.Contains(t, s.bob.expectRefusal(exitLocalEdits, "submit"), "git causal submit --land "+docks+" "+harbor)

	// A choice of one file does not cover the other.
	refusal := s.bob.expectRefusal(exitLocalEdits, "submit", "--land", harbor)
	require.Equal(t, []string{"git causal rescue " + docks, "git causal submit --land " + harbor + " " + docks}, listCures(refusal))

	s.alice.Run("sh", "-c", "git switch -c side main && git causal lock --sync "+harbor+" && "+squash)
	s.alice.runCausal("submit")
	s.expectPushed("main", harbor, "harbor v1")
}

func TestDeleteInAnotherScopeIsNoCarryOfATakenDelete(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.Run("sh", "-c", "git switch -c props origin/main && git causal lock "+harbor+" && git rm "+harbor+" && git causal submit -m Delete")
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("lock", "--take", harbor)
	bob.Run("sh", "-c", "git switch release && git causal lock "+harbor+" && git rm "+harbor+" && git commit -m Delete")

	bob.RunGit("push")

	require.Equal(t, bob.GetRevision("HEAD"), s.getTip("release"))
}

// pushCarryToLighting makes the branch lighting, which has alice's edit of the harbor without its revision, and returns to main.
func (s carryStudio) pushCarryToLighting() {
	s.bob.Run("sh", "-c", "git switch -c lighting && git causal lock --sync "+harbor+" && git causal submit --land && git switch main")
}

func TestMergeChoosesTheEditsThatItBrings(t *testing.T) {
	runForEachCommand(t, func(studio *studio, command string) {
		s := addPropsBranch(studio)
		s.pushCarryToLighting()
		s.bob.Run("sh", "-c", command)

		require.NotContains(s.bob.t, s.bob.runCausal("status"), "--land")
		s.bob.runCausal("submit")

		s.expectPushed("main", harbor, "harbor v1")
	},
		"git causal merge lighting",
		"git commit --allow-empty -m Empty && git causal merge lighting",
		"git causal merge --squash lighting",
		"git causal merge --squash props")
}

func TestMergeChoosesNoOtherEdit(t *testing.T) {
	runForEachCommand(t, func(studio *studio, command string) {
		s := addPropsBranch(studio)
		s.pushCarryToLighting()
		s.bob.Run("sh", "-c", "git fetch origin props:refs/remotes/origin/props && "+command+" && git checkout origin/props -- "+docks)

		require.Contains(s.bob.t, s.bob.runCausal("status"), "only with --land:\n  "+docks+", by alice")
		refusal := s.bob.expectRefusal(exitLocalEdits, "submit", "-m", "Docks")

		require.Equal(s.bob.t, "git causal submit --land "+docks, listCures(refusal)[1])
		require.Contains(s.bob.t, s.bob.runCausal("status"), "only with --land:\n  "+docks+", by alice")
	}, "git causal merge lighting", "git causal merge --squash lighting", "git causal merge --squash props && git reset --hard HEAD~")
}

func TestStockMergeOfAPushedCarryAsks(t *testing.T) {
	s := newCarryStudio(t)
	s.pushCarryToLighting()
	s.bob.RunGit("merge", "--ff-only", "lighting")

	s.bob.runCure(s.bob.expectRefusal(exitLocalEdits, "submit"))
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v0")
}

func TestStockSubmitOntoAMovedTrunkLandsACarryByItsAdvice(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.Run("sh", "-c", "git fetch origin props && git checkout FETCH_HEAD -- "+harbor+" && git commit -m Harbor")
	s.join("carol", "c").edit(crate, "crate v1")

	refusal := s.bob.RunExpectingFailure(unchosenAdvice, "git", "push", "origin", "HEAD:refs/for/main")
	s.expectPushed("main", harbor, "harbor v0")
	s.bob.Run("sh", "-c", listCures(refusal)[1])

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", crate, "crate v1")
}
