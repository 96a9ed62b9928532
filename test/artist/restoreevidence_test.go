package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreAcrossAnAmbiguousMoveAsksAboutEachDestination(t *testing.T) {
	const oldLamp, firstLamp, secondLamp = "Old/Lamp.uasset", "First/Lamp.uasset", "Second/Lamp.uasset"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	revision := alice.submitFiles(map[string]string{oldLamp: "lamp v0"})
	alice.runCausal("lock", oldLamp)
	alice.submitFiles(map[string]string{oldLamp: "", firstLamp: "lamp v1", secondLamp: "other asset"})

	refusal := alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, oldLamp)

	require.Contains(t, refusal, "may be the same asset as "+firstLamp+" and "+secondLamp)
	alice.Run("sh", "-c", listCures(refusal)[0]+" --overwrite")
	alice.expectFile(firstLamp, "lamp v0")
	alice.expectFile(secondLamp, "other asset")
}

func TestRestoreOfARecreatedFileAsksAboutAnotherRecreationThatMoved(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: ""})
	bob := studio.join("bob", "b")
	bob.CommitFile(docks, "bob's docks")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "alice's docks"})
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "alice's docks"})
	revision := bob.rescueAll()
	bob.RunGit("pull", "--no-rebase")

	refusal := bob.expectRefusal(exitRefused, "restore", "--overwrite", revision, docks)

	require.Contains(t, refusal, "the same asset as "+pier)
	bob.expectChanges()
}

func TestRestoreOfAnEditThatAMergeKeptOverADeleteWritesItsSidecar(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	alice.submitFiles(map[string]string{docks + ".meta": meta})
	bob := studio.join("bob", "b")
	bob.CommitFile(docks, "bob's docks")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", docks + ".meta": ""})
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob.RunGit("commit", "--all", "--no-edit")

	bob.runCausal("restore", "--overwrite", bob.rescueAll(), docks)

	bob.expectFile(docks, "bob's docks")
	bob.expectFile(docks+".meta", meta)
}

func TestRestoreOfARedirectorThatAMergeRelocatedKeepsItsTarget(t *testing.T) {
	const (
		oldLamp                    = "Old/Lamp.uasset"
		oldSign, newSign, propSign = "Old/Sign.uasset", "New/Sign.uasset", "Props/Board.uasset"
	)
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{oldLamp: "lamp v0"})
	bob := studio.join("bob", "b")
	bob.RunGit("mv", "Old", "New")
	bob.RunGit("commit", "-m", "Rename the directory")
	alice.submitFiles(map[string]string{oldSign: "sign v0"})
	alice.runCausal("lock", oldSign)
	alice.submitFiles(map[string]string{oldSign: buildRedirector("/Game/Props/Board"), propSign: "sign v1"})
	bob.RunGit("-c", "merge.directoryRenames=true", "pull", "--no-rebase")
	bob.RunGit("branch", "merged")
	bob.RunGit("reset", "--hard", "origin/main")

	bob.RunExpectingFailure("may be the same asset as "+oldSign, "git", "causal", "restore", "merged", newSign)
	bob.runCausal("restore", "merged", newSign, "--to", newSign, "--keep-both")

	bob.expectFile(propSign, "sign v1")
	bob.expectFile(newSign, buildRedirector("/Game/Props/Board"))
}

func TestRestoreOfAnEditOfTheHeadIgnoresARetractedMoveToItsPath(t *testing.T) {
	const oldLamp, newLamp = "Old/Lamp.uasset", "New/Lamp.uasset"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{oldLamp: "old lamp", newLamp: "new lamp v0"})
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", oldLamp, newLamp)
	alice.submitFiles(map[string]string{oldLamp: buildRedirector("/Game/New/Lamp"), newLamp: "old lamp"})
	alice.edit(newLamp, "edited old lamp")
	alice.runCausal("retract", "--branch", "props", "--reason", "abandoned")
	bob.CommitFile(newLamp, "new lamp v1")
	bob.RunGit("branch", "saved")
	bob.RunGit("reset", "--hard", "HEAD^")

	bob.runCausal("restore", "saved", newLamp)

	bob.expectFile(newLamp, "new lamp v1")
}

func TestRestoreOfAStashedEditOfAnAbsentFileWritesItsSidecar(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(pier+".meta", meta)
	alice.CommitFile(pier, "pier v0")
	alice.WriteFile(pier, "pier v1")
	alice.RunGit("stash")
	alice.RunGit("switch", "main")
	alice.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	alice.runCausal("restore", alice.rescueAll(), pier)

	alice.expectFile(pier, "pier v1")
	alice.expectFile(pier+".meta", meta)
}

func TestRestoreOfAConflictedVersionIgnoresTheSidecarOfAnotherAsset(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	meta, otherMeta := formatMeta(lampGUID, ""), formatMeta(scriptGUID, "")
	alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.runCausal("lock", docks)
	alice.WriteFile(docks, "docks v1")
	alice.RunGit("stash")
	alice.submitFiles(map[string]string{docks: "", docks + ".meta": "", pier: "docks v1", pier + ".meta": meta})
	alice.edit(pier, "docks v2")
	alice.submitFiles(map[string]string{docks: "other asset", docks + ".meta": otherMeta})
	alice.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
	revision := alice.rescueAll()

	refusal := alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, docks)

	alice.Run("sh", "-c", listCures(refusal)[0]+" --overwrite")
	alice.expectFile(pier, "docks v1")
	alice.expectFile(pier+".meta", meta)
	alice.expectFile(docks, "other asset")
}
