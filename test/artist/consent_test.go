package artist_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestStatusAndSubmitListDeletes(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", docks)
	require.NoError(t, os.Remove(alice.GetPath(docks)))
	alice.RunGit("rm", "--quiet", notes)
	alice.RunGit("commit", "-m", "Delete the notes")

	testcluster.RequireContainsAll(t, alice.runCausal("status"), docks+": uncommitted delete", notes+": unpushed delete")
	require.Contains(t, alice.runCausal("submit", "-m", "Clean up", docks), "Deleted 2 files: "+docks+", "+notes)
}

func TestStatusAndSubmitListUnlandedWorkOfOthers(t *testing.T) {
	const heading = "A submit would also publish work from other branches:\n  "
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.WriteFile(harbor, "harbor v2")

	testcluster.RequireContainsAll(t, s.bob.runCausal("status"),
		heading+harbor+", by alice on branch props", "only with your edit of it:\n  "+docks+", by alice")

	carol := s.join("carol", "c")
	carol.RunGit("merge", "origin/props")
	require.Contains(t, carol.runCausal("status"), heading+docks+" and "+harbor+", by alice on branch props")
	require.Contains(t, carol.runCausal("submit"), "alice edited on branch props: 2 ("+docks+", "+harbor+")")
}

func TestDeleteAfterAFailedCheckoutIsQuestioned(t *testing.T) {
	t.Parallel()
	for name, extraCount := range map[string]int{"partial clone": 0, "stock clone": 8} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			for index := range extraCount {
				alice.WriteFile(fmt.Sprintf("Docs/%d.txt", index), "text")
			}
			alice.CommitFile("Docs/index.txt", "index")
			alice.runCausal("submit", "-m", "Add the docs")
			alice.RunGit("switch", "-c", "props")
			alice.runCausal("lock", harbor)
			alice.RunGit("rm", "--quiet", "-r", harbor, "Docs")
			alice.runCausal("submit", "-m", "Delete the harbor")
			alice.edit(docks, "docks v1")
			alice.runCausal("retract", harbor)
			bob := studio.join("bob", "b")
			if name == "partial clone" {
				bob = studio.joinWithClone("bob", "b")
				// A fetch that bypasses the remote helper downloads no file contents.
				alice.edit(docks, "docks v2")
				bob.RunGit("-c", "remote.origin.vcs=http", "fetch")
			}
			bob.runCausal("lock", harbor, crate)
			bob.goOffline()
			// git-lfs uses no proxy for a loopback address.
			bob.RunExpectingFailure("fatal", "git", "-c", "lfs.url="+bob.RunGit("config", "http.proxy"),
				"-c", "lfs.transfer.maxretries=1", "switch", "props")
			bob.goOnline()
			require.NoFileExists(t, bob.GetPath(harbor))
			bob.WriteFile(notes, "bob's notes")

			require.Contains(t, bob.runCausal("status"), "An interrupted switch")
			bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add notes"))
			bob.expectChanges(" M " + notes)
			bob.runCausal("submit", "-m", "Add notes")
			studio.expectPushed("main", harbor, "harbor v0")

			require.NoError(t, os.Remove(bob.GetPath(crate)))
			require.Contains(t, bob.runCausal("submit", "-m", "Delete the crate", crate), "Deleted 1 file: "+crate)
		})
	}
}

func TestSubmitKeepsTheLockThatAnotherLocalBranchNeeds(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("switch", "-c", "squashed")
	alice.CommitFile(docks, "docks v1")
	alice.RunGit("switch", "-c", "night", "main")
	alice.CommitFile(harbor, "night harbor")
	alice.RunGit("switch", "main")
	alice.CommitFile(harbor, "day harbor")
	alice.CommitFile(docks, "docks v1")
	alice.CommitFile(docks, "docks v2")

	require.Contains(t, alice.runCausal("submit"), "Your branch night has another unpushed edit of "+harbor)

	studio.expectLocks(harbor + ":alice")
}

func TestRevertThatMeetsAnUnlandedEditOffersItsRetract(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.edit(harbor, "harbor v1")
	admin := studio.join("admin", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v2")
	admin.RunGit("revert", "--no-edit", "HEAD")
	retract := "git causal retract --branch props --reason abandoned " + harbor

	require.Contains(t, listCures(admin.RunExpectingFailure("an admin", "git", "push")), retract)
	require.Contains(t, listCures(admin.expectRefusal(exitLocalEdits, "lock", harbor)), retract)

	admin.Run("sh", "-c", retract)
	admin.runCausal("lock", harbor)
	admin.runCausal("submit")
	studio.expectPushed("main", harbor, "harbor v0")
	alice.RunGit("switch", "main")
	alice.CommitFile(harbor, "stale harbor")
	output, _ := alice.TryRun("git", "causal", "submit")
	require.Contains(t, output, "git causal rescue")
	require.NotContains(t, output, "retract")
}

func TestStockLockOnARetractedCarryAdvisesOnlyWhatWorks(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.RunGit("lfs", "unlock", harbor)
	s.alice.runCausal("retract", harbor)

	refusal := s.bob.RunExpectingFailure("has a newer edit", "git", "lfs", "lock", harbor)

	require.Equal(t, []string{"git causal lock --sync " + harbor}, listCures(refusal))
	s.bob.runCure(refusal)
	s.bob.expectFile(harbor, "harbor v0")
}
