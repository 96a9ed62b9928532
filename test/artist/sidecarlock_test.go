package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	harborGUID = "0123456789abcdef0123456789abcdef"
	otherGUID  = "fedcba9876543210fedcba9876543210"
	bay        = "Maps/Bay.umap"
	bayMeta    = bay + ".meta"
)

// formatSettings returns a sidecar that Git pairs with any other in its rename detection.
func formatSettings(guid string, readable, maxSize int) string {
	return fmt.Sprintf("guid: %s\n%sreadable: %d\nmaxSize: %d\n", guid, seededNotes+seededNotes, readable, maxSize)
}

func (a artist) writeSettings(readable, maxSize int) {
	a.WriteFile(harborMeta, formatSettings(harborGUID, readable, maxSize))
}

// submitSettings locks the harbor by the path of its sidecar, and edits only that.
func (a artist) submitSettings(readable, maxSize int) {
	a.edit(harborMeta, formatSettings(harborGUID, readable, maxSize))
}

// joinWithSettings returns two users on main, where the harbor's head came with the settings 0 and 1024.
func joinWithSettings(t *testing.T) (s *studio, alice, bob artist) {
	s = newStudio(t)
	alice = s.join("alice", "a")
	alice.writeSettings(0, 1024)
	alice.edit(harbor, "harbor v1")
	return s, alice, s.joinWithClone("bob", "b")
}

func (a artist) moveWithSidecar(source, destination string) {
	a.runCausal("lock", "--sync", source)
	a.RunGit("mv", source, destination)
	a.RunGit("mv", source+".meta", destination+".meta")
}

// submitMoveAndReusePath moves the harbor to the bay, and creates another asset at its path.
func (a artist) submitMoveAndReusePath() {
	a.moveWithSidecar(harbor, bay)
	a.WriteFile(harbor, "a new asset")
	a.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	a.runCausal("submit", "-m", "Move the harbor", "Maps")
}

// mergeAndSubmit merges with arguments, and pushes the result.
func (a artist) mergeAndSubmit(arguments ...string) {
	a.runCausal(append([]string{"merge"}, arguments...)...)
	a.runCausal("submit")
}

func TestSidecarNamesTheLockOfItsAsset(t *testing.T) {
	s, alice, bob := joinWithSettings(t)

	require.NotContains(t, alice.runCausal("lock", harborMeta, harbor), "mergeable")

	s.expectLocks(harbor + ":alice")
	bob.RunExpectingFailure("alice", "git", "lfs", "lock", harborMeta)
	require.Contains(t, bob.RunGit("lfs", "locks", "--path", harborMeta), "alice")
	bob.CommitFile(harborMeta, formatSettings(harborGUID, 1, 1024))
	bob.RunExpectingFailure("locked by alice", "git", "push")
	s.join("admin", "a").runCausal("unlock", "--force", "--reason", "absent", harborMeta)
	s.expectLocks()
	bob.RunGit("lfs", "lock", harborMeta)
	bob.RunGit("push")
	bob.RunGit("lfs", "unlock", harborMeta)
	s.expectLocks()
}

func TestUnpushedEditOfASidecarKeepsTheLockOfItsAsset(t *testing.T) {
	s, alice, _ := joinWithSettings(t)
	alice.runCausal("lock", harbor)
	alice.writeSettings(1, 1024)

	refusal := alice.expectRefusal(exitLocalEdits, "unlock", harborMeta)
	alice.CommitFile(harbor, "harbor v2")
	alice.runCausal("submit")

	s.expectLocks(harbor + ":alice")
	alice.runCure(refusal)
	s.expectLocks()
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 1024))
}

func TestWaitForASidecarEndsWithTheReleaseOfItsAsset(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("lock", harbor)

	require.Contains(t, bob.expectRefusal(exitHeld, "lock", "--timeout", "1s", harborMeta), "alice")
	alice.runCausal("unlock", harborMeta)
	bob.runCausal("lock", "--wait", harborMeta)

	s.expectLocks(harbor + ":bob")
}

func TestCarriedSidecarIsPublishedWithAnEditOfItsAsset(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.submitSettings(1, 512)

	require.Contains(t, bob.RunGit("causal", "status", "--json", harbor), "lock --sync")
	bob.runCure(bob.expectRefusal(exitBehind, "lock", harbor))
	bob.WriteFile(harbor, "harbor v2")
	bob.runCausal("submit", "-m", "Edit the harbor")

	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 512))
	s.expectLocks()
}

func TestUnlockedEditOfASidecarIsRescued(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.submitSettings(1, 1024)
	bob.WriteFile(harborMeta, "version: 2\n"+formatSettings(harborGUID, 0, 1024))

	bob.RunExpectingFailure("git causal rescue", "git", "causal", "submit", "-m", "Change the version")
	bob.runCausal("rescue")
	bob.submitSettings(1, 32)

	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 32))
}

func TestRetractOfAnAssetVoidsAnEditOfOnlyItsSidecar(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.submitSettings(1, 512)

	require.Contains(t, alice.runCausal("retract", harbor), harborMeta)

	bob.runCausal("lock", harbor)
	s.expectLocks(harbor + ":bob")
}

func TestMergeChoiceTakesAnAssetAndItsSidecarFromOneSide(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("scope", "create", "release")
	alice.RunGit("switch", "release")
	alice.submitSettings(1, 1024)
	bob.writeSettings(0, 32)
	bob.edit(harbor, "harbor v2")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "release"), harborMeta)
	bob.runCure(bob.runCausal("merge", "--theirs", harbor, "release"))

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 1024))
}

func TestRevertOfASquashedSettingSurvivesAMoveAndTheReuseOfItsPath(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	alice.mergeAndSubmit("--squash", "props")
	alice.submitMoveAndReusePath()

	bob.expectRefusal(exitBehind, "lock", harborMeta)
	bob.runCausal("lock", "--take", harborMeta)
	bob.edit(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.mergeAndSubmit("props")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestCarryOfAMoveBesideACopyWithTheSameGUIDKeepsTheSetting(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	bob.submitSettings(0, 32)
	alice.RunGit("switch", "-c", "props")
	alice.moveWithSidecar(harbor, bay)
	alice.Run("sh", "-c", "cp "+bay+" Maps/Copy.umap && cp "+bayMeta+" Maps/Copy.umap.meta")
	alice.runCausal("submit", "--overwrite-guids", "-m", "Move and copy the harbor", "Maps")

	bob.runCausal("lock", "--take", harbor)

	bob.expectFile(bayMeta, formatSettings(harborGUID, 0, 32))
}

func TestMergeKeepsTheRevertOfASettingThatCameWithACarriedMove(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	carol, reverted := s.joinWithClone("carol", "a"), formatSettings(harborGUID, 0, 1024)
	bob.RunGit("switch", "-c", "props")
	bob.writeSettings(0, 32)
	bob.edit(harbor, "harbor by bob")
	carol.RunGit("switch", "-c", "layout")
	carol.moveWithSidecar(harbor, bay)
	carol.submitFiles(map[string]string{bay: "harbor by carol"})
	alice.runCausal("lock", "--take", harbor)
	alice.submitFiles(map[string]string{bay: "harbor by alice", bayMeta: reverted})

	alice.mergeAndSubmit("props")

	s.expectPushed("main", bayMeta, reverted)
	s.expectPushed("main", bay, "harbor by alice")
}

func TestRevertOfASettingSurvivesACrissCrossMergeOfAReusedPath(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	bob.submitTextFile("props.txt")
	alice.submitMoveAndReusePath()
	alice.runCausal("merge", "props")
	bob.mergeAndSubmit("main")
	bob.edit(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.runCausal("submit")

	alice.mergeAndSubmit("props")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestMergeKeepsASettingThatTheMoverOnceTriedAndUndid(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	alice.mergeAndSubmit("--squash", "props")
	for _, settings := range [][2]int{{1, 32}, {0, 32}, {0, 64}} {
		alice.submitSettings(settings[0], settings[1])
	}
	alice.submitMoveAndReusePath()
	bob.runCausal("lock", "--take", harbor)
	bob.edit(bayMeta, formatSettings(harborGUID, 1, 32))

	alice.mergeAndSubmit("props")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 1, 32))
}

func TestMergeKeepsTheRevertOfASettingThatOneSideOnlyCarried(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "-c", "lighting")
	alice.RunGit("switch", "-c", "props")
	bob.writeSettings(1, 1024)
	bob.edit(harbor, "harbor v2")
	alice.runCausal("lock", "--sync", harbor)
	alice.writeSettings(0, 1024)
	alice.edit(harbor, "harbor v3")
	carol.edit(harbor, "harbor v4")

	carol.mergeAndSubmit("main")

	s.expectPushed("lighting", harborMeta, formatSettings(harborGUID, 0, 1024))
}

// Git's rename detection and its line merge can each give such an edit to another asset.
func TestUnlockedSettingNeverLandsInTheSidecarOfAnotherAsset(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(alice artist){
		"the path is reused": artist.submitMoveAndReusePath,
		"a new sidecar is similar": func(alice artist) {
			alice.runCausal("lock", harbor)
			alice.RunGit("rm", harbor, harborMeta)
			alice.submitFiles(map[string]string{bay: "a new asset", bayMeta: formatSettings(otherGUID, 0, 1024)})
		},
		"the move has a new GUID": func(alice artist) {
			alice.moveWithSidecar(harbor, bay)
			alice.submitFiles(map[string]string{bayMeta: formatSettings(otherGUID, 0, 1024)})
		},
	} {
		for _, command := range []string{"git pull --rebase && git push", "git pull --no-rebase --no-edit && git push", "git causal submit"} {
			t.Run(name+", "+command, func(t *testing.T) {
				s, alice, bob := joinWithSettings(t)
				change(alice)
				tip := s.getTip("main")
				bob.CommitFile(harborMeta, formatSettings(harborGUID, 0, 32))

				output, err := bob.TryRun("sh", "-c", command)

				require.Error(t, err, output)
				require.Equal(t, tip, s.getTip("main"))
			})
		}
	}
}

func TestDroppedCarryOfAMoveLeavesItsSidecarAtOnePath(t *testing.T) {
	const moved = "Maps/Moved.umap"
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("lock", "--sync", harborMeta)
	alice.WriteFile(harborMeta, seededNotes)
	alice.runCausal("submit", "--overwrite-guids", "-m", "Replace the sidecar by one without a GUID", harborMeta)
	bob.RunGit("pull")
	bob.RunGit("switch", "-c", "lighting")
	bob.submitTextFile("first.txt")
	alice.moveWithSidecar(harbor, moved)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.RunGit("switch", "-c", "props")
	alice.moveWithSidecar(moved, harbor)
	alice.runCausal("submit", "-m", "Move it back")
	bob.runCausal("lock", "--take", harbor)
	bob.CommitFile(notes, "second notes")
	bob.runCausal("merge", "main")

	bob.runCausal("unlock", "--all")
	bob.runCausal("submit")

	require.Equal(t, moved+"\n"+moved+".meta", bob.RunGit("ls-files", harbor+"*", moved+"*"))
	s.expectPushed("lighting", moved+".meta", seededNotes)
}

func TestSidecarEditInAMergeAboveACarriedMovePublishesThatMove(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "lighting")
	bob.submitTextFile("first.txt")
	alice.moveWithSidecar(harbor, bay)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.RunGit("switch", "-c", "props")
	alice.moveWithSidecar(bay, harbor)
	alice.runCausal("submit", "-m", "Move it back")
	bob.runCausal("lock", "--take", harbor)
	bob.CommitFile(notes, "second notes")
	bob.runCausal("merge", "main")
	bob.writeSettings(1, 512)
	bob.RunGit("commit", "--all", "--amend", "--no-edit")

	bob.expectRefusal(exitLocalEdits, "unlock", harbor)
	bob.runCausal("submit")

	require.Equal(t, harbor+"\n"+harborMeta, bob.RunGit("ls-files", harbor+"*", bay+"*"))
	s.expectPushed("lighting", harborMeta, formatSettings(harborGUID, 1, 512))
}

func TestSyncAfterARetractedMoveOverAnotherAssetRestoresBothGUIDs(t *testing.T) {
	_, alice, _ := joinWithSettings(t)
	alice.edit(docks+".meta", formatSettings(otherGUID, 0, 1024))
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor, docks)
	alice.RunGit("mv", "--force", harbor, docks)
	alice.RunGit("mv", "--force", harborMeta, docks+".meta")
	alice.runCausal("submit", "-m", "Replace the docks")
	alice.runCausal("retract", docks)

	alice.runCausal("lock", "--take", docks)

	alice.expectFile(harborMeta, formatSettings(harborGUID, 0, 1024))
	alice.expectFile(docks+".meta", formatSettings(otherGUID, 0, 1024))
}

func TestMergeOfARevertedCarryOfADeleteHasNoConflict(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitTextFile("props.txt")
	alice.runCausal("lock", harbor)
	alice.RunGit("rm", harbor, harborMeta)
	alice.runCausal("submit", "-m", "Delete the harbor")
	bob.runCausal("lock", "--take", harbor)
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.runCausal("submit")

	alice.mergeAndSubmit("props")

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 0, 1024))
}

// A conflict at the new path would have index stages that neither side's commit has.
func TestSidecarOfAnAssetThatAnotherScopeMovedNeedsAChoiceAndHasNoMarkers(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("scope", "create", "release")
	alice.RunGit("switch", "release")
	alice.moveWithSidecar(harbor, bay)
	alice.submitFiles(map[string]string{bayMeta: formatSettings(harborGUID, 1, 1024)})
	bob.submitSettings(0, 32)

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "release"), "--theirs")

	require.Empty(t, bob.RunGit("status", "--porcelain"))
	bob.runCure(bob.runCausal("merge", "--theirs", harborMeta, "release"))
	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 1, 1024))
}

func TestMergeOfManyMovedSidecarsStartsNoProcessPerSidecar(t *testing.T) {
	const assetCount = 150
	s, alice, bob := joinWithSettings(t)
	writeSidecars := func(user artist, directory string, size int) {
		for index := range assetCount {
			user.WriteFile(fmt.Sprintf("%s/%d.umap", directory, index), fmt.Sprint("asset ", index))
			user.WriteFile(fmt.Sprintf("%s/%d.umap.import", directory, index),
				fmt.Sprintf("uid=\"uid://asset%d\"\nsource=\"res://%s/%d.umap\"\n%ssize=%d\n", index, directory, index, seededNotes, size))
		}
		user.runCausal("submit", "-m", "Write the assets", ".")
	}
	writeSidecars(alice, "Old", 1)
	bob.RunGit("pull")
	bob.runCausal("lock", "Old")
	writeSidecars(bob, "Old", 2)
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", "--take", "Old")
	alice.RunGit("mv", "Old", "New")
	writeSidecars(alice, "New", 2)
	bob.submitTextFile("main.txt")

	trace := bob.withEnvironment("GIT_TRACE=" + bob.GetPath(".git/trace"))
	trace.runCausal("merge", "props")

	require.Less(t, strings.Count(bob.ReadFile(".git/trace"), "built-in: git "), assetCount)
	bob.runCausal("submit")
	s.expectPushed("main", "New/0.umap.import", alice.ReadFile("New/0.umap.import"))
}

func TestSubmitByPathTakesTheSidecarOfItsNewDirectory(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	tip := s.getTip("main")
	for path, content := range map[string]string{
		"Rocks.meta": formatMeta(directoryGUID, ""), "Trees.meta": formatMeta(parentGUID, ""), "Trees/Oak.umap": "oak",
		"Rocks/Moss.umap": "moss", "Rocks/Moss.umap.meta": formatMeta(lampGUID, ""), "Rocks/Later.umap": "later",
	} {
		alice.WriteFile(path, content)
	}

	alice.runCausal("submit", "-m", "Add the moss", "Rocks/Moss.umap")

	s.expectChangedPaths(tip, "Rocks.meta", "Rocks/Moss.umap", "Rocks/Moss.umap.meta")
}
