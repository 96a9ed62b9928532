package artist_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	pier       = "Props/Pier.umap"
	harborMeta = harbor + ".meta"
	// maxRefusalLines bounds a refusal of any number of files.
	maxRefusalLines = 10
)

func TestCarryBringsSidecarsAndReferencedFiles(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(harborMeta, seededNotes)
	alice.RunGit("push")
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor, docks, crate)
	for path, content := range map[string]string{
		harbor: "harbor v1", harborMeta: "alice\n" + seededNotes, crate: "crate v1", notes: "unrelated",
		"Props/Lamp.uasset": "lamp v0", "Props/Lamp.uasset.meta": "guid", "Scripts/lamp.cs": "script",
	} {
		alice.WriteFile(path, content)
	}
	alice.runCausal("submit", "-m", "Add a lamp")
	alice.edit(harbor, "harbor v2 with Lamp")
	alice.WriteFile("Props/Rope.uasset", "rope v0")
	alice.WriteFile(docks, "docks v1 with Rope")
	alice.runCausal("submit", "-m", "Add a rope")

	bob.runCausal("lock", "--sync", harbor, docks)
	bob.expectFile("Props/Rope.uasset", "rope v0")
	bob.runCausal("unlock", docks)

	bob.expectAbsent("Props/Rope.uasset")
	bob.expectChanges()
	bob.WriteFile(harbor, "harbor v3")
	bob.runCausal("submit", "-m", "Edit the harbor")
	carol := studio.join("carol", "c")
	for path, content := range map[string]string{
		harbor: "harbor v3", harborMeta: "alice\n" + seededNotes, crate: "crate v0", notes: seededNotes,
		"Props/Lamp.uasset": "lamp v0", "Props/Lamp.uasset.meta": "guid", docks: "docks v0",
	} {
		carol.expectFile(path, content)
	}
	carol.expectAbsent("Props/Rope.uasset")
	carol.expectAbsent("Scripts/lamp.cs")
}

func TestSidecarIsTakenAgainWithEachEditOfItsAsset(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(harborMeta, "scale 1\n")
	alice.RunGit("push")
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	editBoth := func(version int) {
		alice.CommitFile(harborMeta, fmt.Sprintf("scale %d\n", version))
		alice.edit(harbor, fmt.Sprint("harbor v", version))
	}
	for _, version := range []int{2, 3} {
		editBoth(version)
		bob.runCausal("lock", "--sync", harbor)
		bob.expectFile(harborMeta, fmt.Sprintf("scale %d\n", version))
		bob.runCausal("submit", "--land")
	}
	studio.expectPushed("main", harborMeta, "scale 3\n")
}

func TestCarryBringsAnUnmergeableSidecar(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(harborMeta, "binary\x00v0")
	alice.RunGit("push")
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harborMeta, "binary\x00v1")
	alice.edit(harbor, "harbor v1")

	bob.edit(harbor, "harbor v2")

	studio.expectPushed("main", harborMeta, "binary\x00v1")
}

func TestMoveIsTakenWholeAndOnlyByChoice(t *testing.T) {
	t.Parallel()
	for _, requested := range []string{docks, pier} {
		t.Run(requested, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			alice.CommitFile(docks+".meta", "guid")
			alice.RunGit("push")
			bob := studio.join("bob", "b")
			mainTip := bob.GetRevision("HEAD")
			alice.RunGit("switch", "-c", "props")
			alice.runCausal("lock", docks)
			alice.RunGit("mv", docks, pier)
			alice.RunGit("mv", docks+".meta", pier+".meta")
			alice.runCausal("submit", "-m", "Move the docks")

			refusal := bob.expectRefusal(exitBehind, "lock", "--sync", requested)
			testcluster.RequireContainsAll(t, refusal, docks+" was moved to "+pier, "alice", "props", "git causal retract")
			require.Equal(t, mainTip, bob.GetRevision("HEAD"))
			studio.expectLocks()

			bob.runCure(refusal)
			require.Equal(t, mainTip, studio.getTip("main"))
			bob.WriteFile(pier, "docks v1")
			bob.runCausal("submit", "-m", "Edit the pier")
			carol := studio.join("carol", "c")
			carol.expectFile(pier, "docks v1")
			carol.expectFile(pier+".meta", "guid")
			carol.expectAbsent(docks)
			carol.expectAbsent(docks + ".meta")
			studio.expectLocks()
		})
	}
}

func TestDestinationIsPublishedWithItsRedirector(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("lock", docks)
	alice.WriteFile(pier, "docks v1")
	alice.WriteFile(docks, buildRedirector("/Game/Props/Pier"))
	alice.runCausal("submit", "-m", "Move the docks")
	bob.runCausal("lock", "--take", docks, harbor)

	bob.edit(pier, "docks v2")

	studio.expectPushed("main", docks, buildRedirector("/Game/Props/Pier"))
	studio.expectPushed("main", harbor, "harbor v0")
}

func TestSubmitRefusesHalfOfAnUncommittedMove(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", docks)
	require.NoError(t, os.Rename(alice.GetPath(docks), alice.GetPath(pier)))
	alice.WriteFile(notes, "uncommitted")

	alice.expectRefusal(exitLocalEdits, "submit", "-m", "Move the docks", pier)
	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Move the docks", docks))

	studio.expectPushed("main", pier, "docks v0")
	alice.expectChanges(" M " + notes)
}

func TestSyncAsksBeforeReplacingAnEditFromBeforeLocksApplied(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	bob.RunGit("switch", "-c", "work")
	bob.CommitFile(notes, "bob's notes")
	bob.runCausal("submit")
	carol.RunGit("switch", "-c", "older")
	alice.CommitFile(notes, "alice's notes")
	alice.CommitFile(".gitattributes", testcluster.Attributes+notes+" lockable\n")
	alice.runCausal("submit")

	carol.runCausal("lock", "--sync", notes)
	carol.expectFile(notes, "alice's notes")
	carol.runCausal("unlock", notes)
	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", notes)

	bob.expectFile(notes, "bob's notes")
	require.Equal(t, []string{"git causal merge main", "git causal lock --take " + notes}, listCures(refusal))
	bob.runCausal("lock", "--take", notes)
	bob.expectFile(notes, "alice's notes")
}

func TestSyncSaysWhereItsOwnBranchMovedAFile(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCausal("lock", docks)
	alice.RunGit("mv", docks, pier)
	alice.runCausal("submit", "-m", "Move the docks")

	require.Contains(t, bob.RunExpectingFailure("was moved to "+pier, "git", "lfs", "lock", docks), "--take")
	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", docks)
	require.NotContains(t, refusal, "retract")
	bob.runCure(refusal)

	bob.expectFile(pier, "docks v0")
	studio.expectLocks(docks+":bob", pier+":bob")
}

func TestAbandonedDirectoryGetsAShortRefusalWithBothChoices(t *testing.T) {
	const fileCount = 30
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	writeAll := func(content string) {
		for index := range fileCount {
			alice.WriteFile(fmt.Sprintf("Art/%d.bin", index), fmt.Sprint(content, "\x00", index))
		}
		alice.runCausal("submit", "-m", content)
	}
	writeAll("v0")
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", "Art")
	held := bob.expectRefusal(exitHeld, "lock", "Art")
	require.LessOrEqual(t, strings.Count(held, "\n"), maxRefusalLines, held)
	require.Equal(t, []string{"git causal lock --wait Art"}, listCures(held))
	writeAll("v1")
	requireShortRefusal := func(arguments ...string) string {
		refusal := bob.expectRefusal(exitBehind, arguments...)
		require.LessOrEqual(t, strings.Count(refusal, "\n"), maxRefusalLines, refusal)
		return refusal
	}
	require.Contains(t, requireShortRefusal("lock", "Art"), "git causal lock --sync Art")
	alice.RunGit("push", "origin", ":props")

	refusal := requireShortRefusal("lock", "Art")
	require.Equal(t, listCures(refusal), listCures(requireShortRefusal("lock", "--sync", "Art")))
	testcluster.RequireContainsAll(t, refusal, "branch props is gone", "by alice")
	var facts api.Refusal
	bob.readJSON(&facts, "lock", "Art")
	require.Len(t, facts.Files, fileCount)

	commands := listCures(refusal)
	require.Len(t, commands, 2)
	bob.Run("sh", "-c", commands[0])
	bob.expectFile("Art/7.bin", "v1\x007")
	bob.runCausal("unlock", "Art")
	alice.Run("sh", "-c", commands[1])
	bob.runCausal("lock", "Art")
	bob.expectFile("Art/7.bin", "v0\x007")
}

func TestLandedEditOfADeletedBranchNeedsNoChoice(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("switch", "-c", "work")
	s.alice.RunGit("push", "origin", "props:main", ":props")

	require.NotContains(t, s.bob.runCausal("lock", "--sync", harbor), "retract")

	s.bob.expectFile(harbor, "harbor v1")
}

func TestManyCompanionsNeedAChoice(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	var paths []string
	for index := range 101 {
		paths = append(paths, fmt.Sprintf("Art/%d.bin", index))
		alice.WriteFile(paths[index], fmt.Sprint("\x00", index))
	}
	alice.WriteFile(harbor, strings.Join(paths, "\n"))
	alice.runCausal("submit", "-m", "Dress the harbor")

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", harbor)
	require.Contains(t, refusal, "102 files")
	bob.expectFile(harbor, "harbor v0")

	bob.runCure(refusal)
	bob.expectFile("Art/100.bin", "\x00100")
}

func TestSyncOnABranchOlderThanTheLFSPatternWritesContent(t *testing.T) {
	const sketch, other = "Art/My Sketch [1].kra", "Art/Other.kra"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(sketch, "sketch\x00v0")
	alice.CommitFile(other, "other\x00v0")
	alice.RunGit("push", "origin", "main", "main:old")
	bob := artist{studio.Clone("bob", "b", "--branch", "old"), t}
	alice.CommitFile(".gitattributes", alice.ReadFile(".gitattributes")+"*Sketch*.kra filter=lfs diff=lfs merge=lfs -text\n")
	alice.edit(sketch, "sketch\x00v1")

	bob.runCausal("lock", "--sync", sketch)

	bob.expectFile(sketch, "sketch\x00v1")
	bob.expectChanges()
	bob.WriteFile(sketch, "sketch\x00v2")
	bob.runCausal("submit", "-m", "Edit the sketch")
	studio.expectPushed("old", sketch, "sketch\x00v2")
	require.Contains(t, bob.RunGit("cat-file", "blob", "HEAD:"+sketch), "git-lfs")
	bob.runCausal("merge", "main")
}

func TestSyncKeepsAnUnstagedDelete(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.edit(harbor, "harbor v1")
	alice.edit(docks, "docks v1")
	require.NoError(t, os.Remove(bob.GetPath(docks)))
	mainTip := studio.getTip("main")

	bob.runCausal("lock", "--sync", harbor)
	refusal := bob.expectRefusal(exitLocalEdits, "lock", "--sync", docks)

	bob.expectFile(harbor, "harbor v1")
	bob.expectChanges(" D " + docks)
	require.Equal(t, mainTip, studio.getTip("main"))
	bob.runCure(refusal)
	bob.runCausal("lock", "--sync", docks)
	bob.expectFile(docks, "docks v1")
}

func TestStaleRenameIsNeitherSubmittedNorSynced(t *testing.T) {
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	alice.edit(docks, "docks v1")
	carol.RunGit("switch", "-c", "cleanup")
	carol.runCausal("lock", "--sync", docks)
	carol.RunGit("rm", "--quiet", docks)
	carol.runCausal("submit", "-m", "Delete the docks")
	bob.RunGit("mv", docks, pier)
	bob.WriteFile(pier, "bob's edit of v0")
	mainTip := studio.getTip("main")

	for _, arguments := range [][]string{{"submit", "-m", "Move the docks"}, {"lock", "--take", docks}, {"submit"}} {
		output, err := bob.TryRun("git", append([]string{"causal"}, arguments...)...)
		require.Error(t, err, output)
		require.Contains(t, output, "git causal rescue")
	}

	require.Equal(t, mainTip, studio.getTip("main"))
	bob.expectFile(pier, "bob's edit of v0")
}

func TestSyncDoesNotAbsorbHalfOfAnUncommittedMove(t *testing.T) {
	const quay = "Props/Docks.umap"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.runCausal("lock", docks)
	alice.RunGit("mv", docks, pier)
	alice.runCausal("submit", "-m", "Move the docks")
	alice.edit(harbor, "harbor v1")
	require.NoError(t, os.Remove(bob.GetPath(docks)))
	bob.WriteFile(quay, "bob's edit of the docks")

	bob.runCausal("lock", "--sync", harbor)
	bob.expectChanges(" D "+docks, "?? "+quay)
	bob.runCure(bob.expectRefusal(exitLocalEdits, "lock", "--take", docks))

	bob.WriteFile(harbor, "harbor v2")
	bob.runCausal("submit", "-m", "Edit the harbor")
	carol := studio.join("carol", "c")
	carol.expectFile(pier, "docks v0")
	carol.expectAbsent(quay)
}

func TestSubmitCommitsAnUpdatedSubmoduleButNotAStaleOne(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	plugin := alice.enter(t.TempDir())
	plugin.RunGit("init", "--initial-branch=main")
	plugin.CommitFile("plugin.txt", "v0")
	allowFiles := []string{"-c", "protocol.file.allow=always", "submodule"}
	alice.RunGit(append(allowFiles, "add", plugin.Directory, "Plugin")...)
	alice.runCausal("submit", "-m", "Add the plugin")
	bob := studio.join("bob", "a")
	bob.RunGit(append(allowFiles, "update", "--init")...)
	updated := plugin.CommitFile("plugin.txt", "v1")
	alice.enter("Plugin").RunGit("pull", "origin", "main")

	require.Contains(t, alice.runCausal("submit", "-m", "Update the plugin"), "Submitted")

	bob.RunGit("pull", "--no-recurse-submodules")
	bob.WriteFile(notes, "bob's notes")
	require.Contains(t, bob.runCausal("submit", "-m", "Add notes"), "git submodule update")
	require.Equal(t, updated, bob.RunGit("rev-parse", "origin/main:Plugin"))

	// The submodule is now at a commit that bob's HEAD never records.
	plugin.CommitFile("plugin.txt", "v2")
	bob.enter("Plugin").RunGit("pull", "origin", "main")
	updated = plugin.CommitFile("plugin.txt", "v3")
	alice.enter("Plugin").RunGit("pull", "origin", "main")
	alice.runCausal("submit", "-m", "Update the plugin again")
	bob.RunGit("pull", "--no-recurse-submodules")
	for _, content := range []string{"without the recorded commit", "with the recorded commit"} {
		bob.WriteFile(notes, content)
		require.Contains(t, bob.runCausal("submit", "-m", "Edit notes"), "git submodule update")
		require.Equal(t, updated, bob.RunGit("rev-parse", "origin/main:Plugin"))
		bob.enter("Plugin").RunGit("fetch")
	}
}
