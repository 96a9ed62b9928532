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
)

// formatSettings returns a sidecar whose last two lines are adjacent, so that changes of them conflict.
func formatSettings(guid string, readable, maxSize int) string {
	return fmt.Sprintf("guid: %s\n%sreadable: %d\nmaxSize: %d\n", guid, seededNotes+seededNotes, readable, maxSize)
}

func (a artist) writeSettings(readable, maxSize int) {
	a.WriteFile(harborMeta, formatSettings(harborGUID, readable, maxSize))
}

func (a artist) submitSettings(readable, maxSize int) {
	a.CommitFile(harborMeta, formatSettings(harborGUID, readable, maxSize))
	a.runCausal("submit")
}

// joinWithSettings returns two users on main, where the harbor's head came with the settings 0 and 1024.
func joinWithSettings(t *testing.T) (s *studio, alice, bob artist) {
	s = newStudio(t)
	alice = s.join("alice", "a")
	alice.writeSettings(0, 1024)
	alice.edit(harbor, "harbor v1")
	return s, alice, s.joinWithClone("bob", "b")
}

// resolveSettings writes the settings into the conflict that refusal reports, and runs its advice.
func (s *studio) resolveSettings(user artist, refusal string, readable, maxSize int) {
	s.t.Helper()
	require.Contains(s.t, refusal, "text files have conflicts: "+harborMeta)
	user.writeSettings(readable, maxSize)
	user.runCure(refusal)
	branch := user.RunGit("branch", "--show-current")
	s.expectPushed(branch, harborMeta, formatSettings(harborGUID, readable, maxSize))
}

func TestRevertOfASidecarConflictsWithAnAdjacentChange(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct{ pushed, local [2]int }{
		"the revert is local":  {[2]int{1, 512}, [2]int{0, 1024}},
		"the revert is pushed": {[2]int{0, 1024}, [2]int{1, 512}},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			alice.submitSettings(1, 1024)
			bob.RunGit("pull")
			alice.submitSettings(row.pushed[0], row.pushed[1])
			bob.writeSettings(row.local[0], row.local[1])

			bob.expectRefusal(exitLocalEdits, "submit", "-m", "Change the settings")

			s.resolveSettings(bob, bob.expectRefusal(exitLocalEdits, "merge"), 0, 512)
		})
	}
}

func TestSidecarOfAnAssetWithoutEditsConflicts(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.submitSettings(0, 1024)
	bob := s.joinWithClone("bob", "b")
	alice.submitSettings(1, 512)
	bob.writeSettings(0, 4096)

	bob.expectRefusal(exitLocalEdits, "submit", "-m", "Change the size")

	s.resolveSettings(bob, bob.expectRefusal(exitLocalEdits, "merge"), 1, 4096)
}

func TestMergeConflictsAtASidecarThatACarryDidNotTake(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.submitSettings(0, 512)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(1, 4096)
	alice.edit(harbor, "harbor v2")
	bob.edit(harbor, "harbor v3")

	s.resolveSettings(bob, bob.expectRefusal(exitLocalEdits, "merge", "props"), 1, 512)
}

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

func TestRevertOfASquashedSidecarConflicts(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.submitSettings(1, 1024)
	bob.runCure(bob.runCausal("merge", "--squash", "props"))
	bob.submitSettings(0, 1024)
	bob.edit(harbor, "harbor v2")

	s.resolveSettings(alice, alice.expectRefusal(exitLocalEdits, "merge", "main"), 0, 1024)
}

func TestSubmitStopsAtAnEditOfTheSidecarOfADeletedAsset(t *testing.T) {
	t.Parallel()
	const hero = "Props/Hero.umap"
	for name, hasSimilarSidecar := range map[string]bool{"alone": false, "beside a similar sidecar": true} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			alice.runCausal("lock", harbor)
			alice.RunGit("rm", "--quiet", harbor, harborMeta)
			alice.runCausal("submit", "-m", "Delete the harbor")
			heroSettings := "guid: " + otherGUID + "\n"
			if hasSimilarSidecar {
				heroSettings = formatSettings(otherGUID, 0, 1024)
			}
			alice.WriteFile(hero, "hero")
			alice.WriteFile(hero+".meta", heroSettings)
			alice.runCausal("submit", "-m", "Add the hero")
			bob.writeSettings(0, 32)

			refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Shrink the harbor")

			require.Contains(t, refusal, harborMeta)
			edit := bob.GetRevision("HEAD")
			bob.runCure(bob.runCure(refusal))
			bob.expectAbsent(harborMeta)
			s.expectPushed("main", hero+".meta", heroSettings)
			bob.RunGit("merge-base", "--is-ancestor", edit, s.getTip("main"))
		})
	}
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

func TestCarryKeepsAGUIDThatOnlyItsBranchChanged(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(0, 512)
	alice.edit(harbor, "harbor v2")
	bob.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	bob.runCausal("submit", "-m", "Change the GUID")

	bob.edit(harbor, "harbor v3")

	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 512))
}

func TestCarryOfAMoveTakesAlongASidecarThatItsAuthorNeverHad(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.submitMove(docks, pier)
	bob.WriteFile(docks+".json", "bob's work\n")
	bob.runCausal("submit", "-m", "Describe the docks")

	bob.runCausal("lock", "--take", docks)
	bob.WriteFile(pier, "docks v1")
	bob.runCausal("submit", "-m", "Edit the pier")

	s.expectPushed("main", pier+".json", "bob's work\n")
	bob.expectAbsent(docks + ".json")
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

func TestMergeTakesASidecarThatBuildsOnItsOwnThroughCarriesAndSquashes(t *testing.T) {
	t.Parallel()
	formatWithHeader := func(header string, maxSize int) string { return header + formatSettings(harborGUID, 0, maxSize) }
	editHarbor := func(bob artist, header string) {
		bob.runCausal("lock", "--sync", harbor)
		bob.WriteFile(harborMeta, formatWithHeader(header, 256))
		bob.edit(harbor, "harbor v3")
	}
	for name, row := range map[string]struct {
		header     string
		changeMain func(bob artist, header string)
	}{
		"a merged carry": {"version: 2\n", func(bob artist, header string) {
			bob.CommitFile(harborMeta, formatWithHeader(header, 1024))
			bob.runCausal("submit")
			editHarbor(bob, header)
		}},
		"a squashed carry": {"", func(bob artist, header string) {
			bob.RunGit("switch", "-c", "feature")
			editHarbor(bob, header)
			bob.RunGit("switch", "main")
			bob.runCure(bob.runCausal("merge", "--squash", "feature"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			alice.RunGit("switch", "-c", "props")
			alice.writeSettings(0, 512)
			alice.edit(harbor, "harbor v2")
			row.changeMain(bob, row.header)

			alice.runCure(alice.runCausal("merge", "main"))

			s.expectPushed("props", harborMeta, formatWithHeader(row.header, 256))
		})
	}
}

func TestCarryKeepsARevertThatEqualsAnOlderVersionOfTheOtherBranch(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	editHarbor := func(readable, maxSize int) {
		alice.writeSettings(readable, maxSize)
		alice.edit(harbor, fmt.Sprint("harbor with ", readable, maxSize))
	}
	editHarbor(0, 512)
	editHarbor(1, 512)
	bob.runCausal("lock", "--sync", harbor)
	bob.runCausal("submit", "--land")
	bob.submitSettings(0, 512)
	editHarbor(1, 256)

	require.Contains(t, bob.runCausal("lock", "--sync", harbor), "Not taken")

	bob.expectFile(harborMeta, formatSettings(harborGUID, 0, 512))
}

func TestCarryMergesANewGUIDWithTheBranchsOwnSetting(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.edit(harbor, "harbor v2")
	bob.submitSettings(0, 32)

	bob.edit(harbor, "harbor v3")

	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 32))
}

func TestRevertOfASquashedSidecarToTheVersionOfItsLinkConflicts(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(0, 512)
	alice.edit(harbor, "harbor v2")
	alice.submitSettings(1, 512)
	bob.runCure(bob.runCausal("merge", "--squash", "props"))
	bob.submitSettings(0, 512)

	s.resolveSettings(alice, alice.expectRefusal(exitLocalEdits, "merge", "main"), 0, 512)
}

func TestRevertOfASquashedSidecarThatAMergeMadeConflicts(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "other")
	bob.CommitFile(harborMeta, "version: 2\n"+formatSettings(harborGUID, 0, 1024))
	bob.runCausal("submit")
	bob.RunGit("switch", "main")
	alice.RunGit("switch", "-c", "props")
	alice.writeSettings(0, 512)
	alice.edit(harbor, "harbor v2")
	alice.runCure(alice.runCausal("merge", "other"))
	bob.runCure(bob.runCausal("merge", "--squash", "props"))
	bob.submitSettings(0, 512)
	alice.CommitFile(harborMeta, "version: 2\n"+formatSettings(harborGUID, 0, 256))
	alice.runCausal("submit")

	s.resolveSettings(alice, alice.expectRefusal(exitLocalEdits, "merge", "main"), 0, 256)
}

func TestEditOfASidecarFollowsAMoveThatTakesTwoCommits(t *testing.T) {
	t.Parallel()
	expectedSettings := formatSettings(harborGUID, 0, 32)
	t.Run("the sidecar moves later", func(t *testing.T) {
		s, alice, bob := joinWithSettings(t)
		alice.submitMove(harbor, pier)
		bob.submitSettings(0, 32)
		alice.RunGit("mv", harborMeta, pier+".meta")

		alice.runCausal("submit", "-m", "Move the sidecar")

		s.expectPushed("main", pier+".meta", expectedSettings)
	})
	t.Run("both files are deleted and added again", func(t *testing.T) {
		s, alice, bob := joinWithSettings(t)
		bob.submitSettings(0, 32)
		alice.runCausal("lock", harbor)
		alice.RunGit("rm", "--quiet", harbor, harborMeta)
		alice.RunGit("commit", "--message", "Delete the harbor")
		alice.WriteFile(pier, "pier")
		alice.WriteFile(pier+".meta", formatSettings(harborGUID, 0, 1024))

		refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Add the pier")

		alice.runCure(alice.runCure(refusal))
		s.expectPushed("main", pier+".meta", expectedSettings)
	})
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

func TestSubmitOfAMergeWithACarriedSettingConflictsWithItsPushedRevert(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("push", "origin", "main:props")
	alice.writeSettings(1, 1024)
	alice.edit(harbor, "harbor v2")
	alice.submitSettings(0, 1024)
	bob.Run("sh", "-c", "git fetch && git switch props")
	bob.runCausal("lock", "--sync", harbor)
	bob.CommitFile(harbor, "harbor v3")
	alice.RunGit("switch", "props")
	alice.submitTextFile("other.txt")
	bob.runCausal("merge")
	alice.runCausal("merge", "main")
	alice.runCausal("submit")

	bob.expectRefusal(exitLocalEdits, "submit")

	s.resolveSettings(bob, bob.expectRefusal(exitLocalEdits, "merge"), 0, 1024)
	s.expectPushed("props", harbor, "harbor v3")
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

	output := alice.runCausal("lock", "--sync", pier)

	require.NotContains(t, output, "Not taken")
	alice.expectFile(pier, "bob's pier")
	alice.expectFile(pier+".meta", formatSettings(otherGUID, 0, 512))
}

func TestCarryReportsTwoSidecarsThatWereAddedForOneAsset(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.submitSettings(0, 1024)
	bob.WriteFile(harborMeta, formatSettings(otherGUID, 0, 512))
	bob.RunGit("add", harborMeta)
	bob.edit(harbor, "harbor v1")

	require.Contains(t, alice.runCausal("lock", "--sync", harbor), "Not taken")

	alice.expectFile(harborMeta, formatSettings(harborGUID, 0, 1024))
}
