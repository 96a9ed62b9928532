package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHolderIsToldOfAnUnpushedEditOnAnotherLocalBranch(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("switch", "-c", "lighting")
	alice.CommitFile(harbor, "harbor v1")
	alice.RunGit("switch", "-c", "shadows")
	alice.CommitFile(notes, "alice's notes")
	alice.expectStatus(docks+" locked edit push", harbor+" locked edit push", notes+" mergeable edit push")
	alice.RunGit("switch", "main")

	alice.expectStatus(docks+" locked edit push", harbor+" locked push")
	require.NotContains(t, alice.runCausal("lock", docks), "Do not edit")
	alice.runCure(alice.runCausal("lock", "--sync", harbor))

	alice.expectFile(harbor, "harbor v1")
}

func TestAdviceForAClashOfSpellingsMakesTheBranchPushable(t *testing.T) {
	const clash = "maps/harbor.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	studio.join("bob", "b").edit(docks, "docks v1")
	alice.CommitFile(clash, "another harbor")
	alice.CommitFile(notes, "alice's notes")

	alice.runCure(alice.expectRefusal(exitRefused, "submit"))
	alice.Run("mv", clash, "Maps/Bay.umap")
	alice.runCausal("submit", "-m", "Add the bay")

	studio.expectPushed("main", "Maps/Bay.umap", "another harbor")
	studio.expectPushed("main", notes, "alice's notes")
	studio.expectPushed("main", docks, "docks v1")
}

func TestSyncAdvisesARescueOfAnUncommittedSidecar(t *testing.T) {
	studio, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 1024)
	alice.edit(harbor, "harbor v2")
	bob.writeSettings(0, 32)

	refusal := bob.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)

	require.Contains(t, refusal, "git causal rescue "+harborMeta)
	bob.Run("sh", "-c", listCures(bob.runCure(refusal))[1])
	bob.expectFile(harbor, "harbor v2")
	bob.expectFile(harborMeta, formatSettings(harborGUID, 1, 1024))
	studio.expectLocks(harbor + ":bob")
}

func TestStatusFindsANameThatWindowsRejects(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.WriteFile("Maps/aux.umap", "aux v0")
	alice.expectStatus("Maps/aux.umap new edit")
	alice.CommitFile("Maps/aux.umap", "aux v0")
	require.Contains(t, alice.runCausal("status"), "Rename it")

	alice.RunGit("mv", "Maps/aux.umap", "Maps/Annex.umap")

	require.NotContains(t, alice.runCausal("status"), "Rename it")
}

func TestTakenMoveIsNotReportedAsAMistypedPath(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCausal("lock", harbor)
	alice.RunGit("mv", harbor, "Maps/Bay.umap")
	alice.runCausal("submit", "-m", "Move the harbor")

	output := bob.runCausal("lock", "--take", harbor)

	require.Contains(t, output, "moved or deleted "+harbor)
	require.NotContains(t, output, "If you meant another file")
}

func TestShortRefusalOfADirectoryNamesTheHeldFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	writeProps := func(version string) {
		for index := range 6 {
			alice.WriteFile(fmt.Sprintf("Props/Barrel%d.uasset", index), fmt.Sprint("barrel ", index, version))
		}
	}
	writeProps("v0")
	alice.runCausal("submit", "-m", "Add barrels")
	bob := studio.join("bob", "b")
	alice.runCausal("lock", "Props")
	writeProps("v1")
	alice.runCausal("submit", "-m", "Edit the barrels")

	require.Contains(t, bob.expectRefusal(exitBehind, "lock", "--sync", "Props"), crate+" is locked by alice")
}

func TestSubmitAdvisesFinishingAMergeWhoseConflictsAreResolved(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.CommitFile(notes, "alice's notes\n")
	alice.RunGit("push")
	bob.CommitFile(notes, "bob's notes\n")
	bob.expectRefusal(exitLocalEdits, "merge")
	require.NotContains(t, bob.expectRefusal(exitUsage, "submit"), "Finish it")
	bob.WriteFile(notes, "both notes\n")

	bob.runCure(bob.expectRefusal(exitUsage, "submit", "-m", "Resolve the notes"))

	studio.expectPushed("main", notes, "both notes\n")
}

func TestForcedPruneOfASparseCloneKeepsUnpushedEdits(t *testing.T) {
	studio := newStudio(t)
	alice := artist{studio.cluster.NewUserShell("alice"), t}
	alice.runCausal("clone", studio.GetURL("a"), "game", "--dir", "Maps")
	alice = alice.enter("game")
	alice.edit(docks, "docks v1")
	alice.runCausal("lock", harbor)
	alice.CommitFile(harbor, "harbor v1")
	alice.CommitFile(harbor, "harbor v2")

	if strings.HasPrefix(alice.RunGit("lfs", "version"), "git-lfs/3.3.") {
		// Known issue: the verification of this version fails in a partial clone.
		objectPaths := alice.Run("find", ".git/lfs/objects", "-type", "f")
		alice.RunExpectingFailure("missing object", "git", "lfs", "prune", "--force")
		require.Equal(t, objectPaths, alice.Run("find", ".git/lfs/objects", "-type", "f"))
		alice.RunGit("lfs", "prune", "--force", "--no-verify-remote")
	} else {
		alice.RunGit("lfs", "prune", "--force")
	}

	require.Len(t, strings.Fields(alice.Run("find", ".git/lfs/objects", "-type", "f")), 2)
	alice.expectFile(docks, "docks v1")
	alice.runCausal("submit")
	studio.expectPushed("main", harbor, "harbor v2")
}
