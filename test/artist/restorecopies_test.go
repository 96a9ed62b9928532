package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRestoreOfAConflictedVersionAsksWhichAssetOfAReusedPathItIs(t *testing.T) {
	t.Parallel()
	for cureIndex, name := range []string{"moved asset", "both files"} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			bob.WriteFile(docks, "bob's docks")
			bob.RunGit("stash")
			alice.runCausal("lock", docks)
			alice.submitFiles(map[string]string{docks: "", pier: "docks v0"})
			mainTip := alice.submitFiles(map[string]string{docks: "other asset"})
			bob.RunGit("pull")
			bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

			refusal := bob.expectRefusal(exitRefused, "restore", "--overwrite", bob.rescueAll(), docks)

			testcluster.RequireContainsAll(t, refusal, "the same asset as "+pier, mainTip+" by alice")
			studio.expectLocks()
			bob.expectChanges()
			command := listCures(refusal)[cureIndex]
			if name == "both files" {
				bob.Run("sh", "-c", command)
				bob.expectFile(docks, "bob's docks")
				bob.expectFile(pier, "docks v0")
				return
			}
			bob.RunExpectingFailure("--to "+pier+" --overwrite", "sh", "-c", command)
			bob.Run("sh", "-c", command+" --overwrite")
			bob.runCausal("submit", "-m", "Restore my docks")
			studio.expectChangedPaths(mainTip, pier)
			studio.expectPushed("main", pier, "bob's docks")
		})
	}
}

func TestRestoreToAPathAsksBeforeItDuplicatesAGUID(t *testing.T) {
	_, alice, _ := joinWithSettings(t)

	question := alice.expectRefusal(exitRefused, "restore", "HEAD", harbor, "--to", bay)

	require.Contains(t, question, "the same asset as "+harbor)
	alice.expectChanges()
	alice.Run("sh", "-c", listCures(question)[1])
	alice.expectFile(bayMeta, alice.ReadFile(harborMeta))
}

func TestRestoreToAPathWritesTheSidecarThere(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	revision := alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", docks + ".meta": ""})

	alice.expectRefusal(exitUsage, "restore", revision, docks, crate, "--to", pier)
	alice.expectRefusal(exitUsage, "restore", revision, docks, "--to", "Maps")
	alice.expectRefusal(exitUsage, "restore", revision, docks, "--to", "../Pier.umap")
	require.Contains(t, alice.expectRefusal(exitRefused, "restore", revision, docks, "--to", notes), "is mergeable")
	require.Contains(t, alice.expectRefusal(exitRefused, "restore", revision, docks, "--to", crate), "--overwrite")
	alice.expectChanges()
	alice.runCausal("restore", revision, docks, "--to", pier)

	alice.runCausal("submit", "-m", "Restore the docks as the pier")
	studio.expectPushed("main", pier, "docks v0")
	alice.expectFile(pier+".meta", meta)
}

func TestRestoreOfAFileThatARebaseRelocatedAsksAboutItsOriginal(t *testing.T) {
	const oldLamp, oldSign, newSign = "Old/Lamp.uasset", "Old/Sign.uasset", "New/Sign.uasset"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{oldLamp: "lamp v0"})
	bob := studio.join("bob", "b")
	alice.runCausal("lock", oldLamp)
	alice.submitFiles(map[string]string{oldLamp: "", "New/Lamp.uasset": "lamp v0"})
	bob.CommitFile(oldSign, "sign v0")
	bob.CommitFile(oldSign, "sign v1")
	bob.RunExpectingFailure("CONFLICT (file location)", "git", "pull", "--rebase")
	revision := bob.rescueAll()
	bob.RunGit("rebase", "--abort")

	refusal := bob.expectRefusal(exitRefused, "restore", revision, newSign)

	require.Contains(t, refusal, "the same asset as "+oldSign)
	studio.expectLocks()
	bob.RunExpectingFailure("your unpushed edit", "sh", "-c", listCures(refusal)[0])
	bob.expectChanges()
}

func TestRestoreOfAConflictedRetractedMoveAsksAboutTheLiveAsset(t *testing.T) {
	const quay = "Props/Quay.umap"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks)
	move := alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Props/Pier"), pier: "docks v1"})
	alice.runCausal("retract", docks)
	bob.runCausal("lock", docks)
	bob.submitFiles(map[string]string{docks: "", quay: "docks v0"})
	bob.edit(quay, "rewritten")
	bob.RunGit("fetch", "origin")
	bob.RunExpectingFailure("CONFLICT", "git", "cherry-pick", move)
	revision := bob.rescueAll()
	bob.RunGit("cherry-pick", "--abort")

	require.Contains(t, bob.expectRefusal(exitRefused, "restore", revision, docks, pier), "the same asset as "+quay)
	bob.expectChanges()
}

func TestRestoreOfAVersionThatLostToAPickedDeleteBringsItsSidecar(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.RunGit("switch", "-c", "props")
	alice.edit(docks, "docks v1")
	alice.runCausal("retract", docks)
	alice.RunGit("switch", "main")
	alice.runCausal("lock", docks)
	deletion := alice.submitFiles(map[string]string{docks: "", docks + ".meta": ""})
	alice.RunGit("switch", "props")
	alice.RunExpectingFailure("CONFLICT", "git", "cherry-pick", deletion)
	revision := alice.rescueAll()
	alice.RunGit("commit", "--no-edit")

	alice.runCausal("restore", "--overwrite", revision, docks)

	alice.expectFile(docks, "docks v1")
	alice.expectFile(docks+".meta", meta)
}
