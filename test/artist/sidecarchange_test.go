package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsTheRevertOfASidecarAfterACrissCrossMerge(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.submitSettings(1, 1024)
	// The newer of two merge bases is the one that a plan names.
	laterBob := bob.withEnvironment("GIT_COMMITTER_DATE=@4102444800 +0000")
	laterBob.CommitFile(notes, "bob's notes\n")
	bob.runCausal("submit")
	bob.runCausal("merge", "props")
	alice.runCure(alice.runCausal("merge", "main"))
	bob.runCausal("submit")
	alice.submitSettings(0, 1024)
	alice.edit(harbor, "harbor v2")

	bob.runCure(bob.runCausal("merge", "props"))

	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 1024))
}

func TestCarryTakesTheRevertOfASidecarThatWasCarriedTheOtherWay(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 1024)
	alice.edit(harbor, "harbor v2")
	bob.runCausal("lock", "--sync", harbor)
	bob.writeSettings(0, 1024)
	bob.edit(harbor, "harbor v3")

	alice.edit(harbor, "harbor v4")
	bob.edit(harbor, "harbor v5")

	s.expectPushed("props", harborMeta, formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 1024))
}

func TestPartialSyncDoesNotUndoALaterRevertOfTheSidecar(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.WriteFile(notes, strings.Replace(seededNotes, "one", "bob", 1))
	alice.writeSettings(1, 1024)
	alice.edit(harbor, "harbor v2")
	alice.CommitFile(notes, strings.Replace(seededNotes, "seven", "alice", 1))
	alice.submitSettings(0, 1024)

	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harbor, "harbor v3")
	bob.runCausal("submit", "-m", "Edit the harbor")

	s.expectPushed("main", harbor, "harbor v3")
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 1024))
}

func TestSquashKeepsTheGUIDOfAnAssetThatWasPutBackOverItsReplacement(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.edit(harbor, "another asset")
	alice.submitTextFile("props.txt")
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("submit", "--land")
	bob.writeSettings(0, 1024)
	bob.edit(harbor, "harbor v2")

	bob.runCure(bob.runCausal("merge", "--squash", "props"))

	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 1024))
}

func TestCarryReplacesTheSidecarOfARetractedAssetAtTheSamePath(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(pier+".meta", formatSettings(harborGUID, 0, 1024))
	alice.CommitFile(pier, "alice's pier")
	alice.runCausal("submit")
	s.join("admin", "a").runCausal("retract", "--branch", "props", "--reason", "abandoned", pier)
	bob.CommitFile(pier+".meta", formatSettings(otherGUID, 0, 512))
	bob.CommitFile(pier, "bob's pier")
	bob.runCausal("submit")

	alice.runCausal("lock", "--sync", pier)

	alice.expectFile(pier, "bob's pier")
	alice.expectFile(pier+".meta", formatSettings(otherGUID, 0, 512))
}

func TestSubmitStopsAtAnEditOfOneOfTwoSimilarDeletedSidecars(t *testing.T) {
	const hero = "Props/Hero.umap"
	s, alice, bob := joinWithSettings(t)
	alice.CommitFile(docks+".meta", formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit")
	bob.RunGit("pull")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("rm", "--quiet", harbor, harborMeta, docks, docks+".meta")
	alice.runCausal("submit", "-m", "Delete the maps")
	alice.WriteFile(hero, "hero")
	heroSettings := formatSettings(strings.Repeat("b", len(otherGUID)), 0, 1024)
	alice.WriteFile(hero+".meta", heroSettings)
	alice.runCausal("submit", "-m", "Add the hero")
	bob.writeSettings(0, 32)

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit", "-m", "Shrink the harbor"), harborMeta)

	s.expectPushed("main", hero+".meta", heroSettings)
}
