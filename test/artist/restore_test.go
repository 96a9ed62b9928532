package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// rescueAll rescues every edit that cannot land, and returns the revision that has them.
func (a artist) rescueAll() string {
	a.t.Helper()
	var result struct{ Revision string }
	a.readJSON(&result, "rescue")
	require.NotEmpty(a.t, result.Revision)
	return result.Revision
}

func TestRestoreOfARescuedMoveNamesTheEditAndLeavesOneCopy(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{docks + ".meta": formatMeta(lampGUID, "scale: 1\n")})
	bob := studio.joinWithClone("bob", "b")
	mainTip := alice.edit(docks, "docks v1")
	bob.RunGit("mv", docks, pier)
	bob.RunGit("mv", docks+".meta", pier+".meta")
	bob.WriteFile(pier, "bob's docks")
	bob.WriteFile(pier+".meta", formatMeta(lampGUID, "scale: 2\n"))
	bob.RunGit("commit", "--all", "-m", "Move the docks")
	revision := bob.rescueAll()

	for _, path := range []string{pier, docks} {
		refusal := bob.expectRefusal(exitRefused, "restore", revision, path)
		testcluster.RequireContainsAll(t, refusal, mainTip+" by alice", "--overwrite")
	}
	studio.expectLocks()
	bob.expectChanges()

	bob.runCure(bob.expectRefusal(exitRefused, "restore", revision, pier))
	bob.runCausal("submit", "-m", "Restore my docks")
	studio.expectChangedPaths(mainTip, docks, docks+".meta")
	studio.expectPushed("main", docks, "bob's docks")
}

func TestRestoreFollowsAnotherUsersMoveWithoutAQuestion(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCausal("lock", docks)
	mainTip := alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Props/Pier"), pier: "docks v0"})
	bob.CommitFile(docks, "bob's docks v1")
	bob.CommitFile(docks, "bob's docks v2")
	revision := bob.rescueAll()

	for _, path := range []string{docks, pier} {
		require.Contains(t, bob.runCausal("restore", revision, path), "Restored "+pier+" from "+docks)
	}

	studio.expectLocks(pier + ":bob")
	bob.runCausal("submit", "-m", "Restore my docks")
	studio.expectChangedPaths(mainTip, pier)
	studio.expectPushed("main", pier, "bob's docks v2")
}

func TestRetractPrintsARestoreThatRuns(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"edit": {crate: "crate v1"}, "delete": {crate: ""}, "create": {"Props/Lamp.uasset": "lamp v0"},
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			alice.RunGit("switch", "-c", "props")
			alice.runCausal("lock", crate)
			revision := alice.submitFiles(files)
			alice.runCausal("unlock", "--all")
			output := alice.runCausal("retract", "--branch", "props")

			bob := studio.joinWithClone("bob", "b")
			bob.runCure(output)
			bob.RunGit("diff", "--exit-code", revision)
			bob.runCausal("unlock", "--force", "--all")
			for range 2 {
				alice.runCure(output)
				require.NotContains(t, alice.runCausal("status"), "NOT safe")
			}
			alice.runCausal("submit", "-m", "Bring it back")
			alice.RunGit("push", "origin", "props:main")
			studio.join("carol", "c").RunGit("diff", "--exit-code", revision)
		})
	}
}

func TestRestoreReplacesNothingUnasked(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	original := alice.GetRevision("HEAD")
	first := alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v0")
	bob := studio.join("bob", "b")

	require.Contains(t, bob.expectRefusal(exitRefused, "restore", first, harbor), "1 later edit by alice")
	bob.runCausal("restore", original, harbor)
	bob.expectChanges()
	bob.WriteFile(harbor, "bob's harbor")
	bob.expectRefusal(exitLocalEdits, "restore", "--overwrite", first, harbor)
	bob.RunGit("commit", "--all", "-m", "Edit the harbor")
	require.Contains(t, bob.expectRefusal(exitRefused, "restore", original, harbor), "your unpushed edit")
	bob.expectRefusal(exitUsage, "restore", "unknown", harbor)
	bob.expectRefusal(exitUsage, "restore", first, pier)
	bob.expectRefusal(exitRefused, "restore", first, notes)
	bob.expectFile(harbor, "bob's harbor")
}

func TestRestoreOfAStashedVersionNamesTheEditThatItLacks(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.WriteFile(docks, "bob's docks")
	bob.RunGit("stash")
	alice.edit(docks, "docks v1")
	alice.runCausal("lock", docks)
	mainTip := alice.submitFiles(map[string]string{docks: "", pier: "docks v1"})
	bob.RunGit("pull")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	refusal := bob.expectRefusal(exitRefused, "restore", bob.rescueAll(), docks)

	require.Contains(t, refusal, "by alice")
	bob.runCure(refusal)
	bob.runCausal("submit", "-m", "Restore my docks")
	studio.expectChangedPaths(mainTip, pier)
}

func TestRestoreOfANewAssetDoesNotFollowTheMoveOfAnEarlierOne(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v0"})
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.submitFiles(map[string]string{docks: "new docks"})

	bob.runCure(alice.runCausal("retract", docks))

	bob.expectFile(docks, "new docks")
	bob.expectFile(pier, "docks v0")
}
