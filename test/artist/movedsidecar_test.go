package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	bay     = "Maps/Bay.umap"
	bayMeta = bay + ".meta"
)

func (a artist) moveWithSidecar(source, destination string) {
	a.runCausal("lock", source)
	a.RunGit("mv", source, destination)
	a.RunGit("mv", source+".meta", destination+".meta")
}

// combineWithSetting has alice submit change, and bob the harbor's maxSize of 32, in the given order. It returns the last command and its user.
func combineWithSetting(order string, alice, bob artist, change func()) (last artist, arguments []string) {
	if order == "merge" {
		alice.RunGit("switch", "-c", "props")
	}
	change()
	alice.RunGit("add", "--all")
	alice.RunGit("commit", "-m", "Change the assets")
	bob.CommitFile(harborMeta, formatSettings(harborGUID, 0, 32))
	switch order {
	case "setting last":
		alice.runCausal("submit")
		return bob, []string{"submit"}
	case "merge":
		alice.runCausal("submit")
		bob.runCausal("submit")
		return bob, []string{"merge", "props"}
	default:
		bob.runCausal("submit")
		return alice, []string{"submit"}
	}
}

var sidecarOrders = []string{"setting last", "setting first", "merge"}

func TestSidecarEditFollowsItsGUID(t *testing.T) {
	t.Parallel()
	header := strings.Repeat("a long line that makes Git prefer the sidecar of the new asset\n", 2)
	for name, newAsset := range map[string]string{"the path is reused": harbor, "a new sidecar is more similar": "Props/Hero.umap"} {
		for _, order := range sidecarOrders {
			t.Run(name+", "+order, func(t *testing.T) {
				s, alice, bob := joinWithSettings(t)
				last, arguments := combineWithSetting(order, alice, bob, func() {
					alice.moveWithSidecar(harbor, bay)
					alice.WriteFile(bayMeta, header+formatSettings(harborGUID, 0, 1024))
					alice.WriteFile(newAsset, "a new asset")
					alice.WriteFile(newAsset+".meta", formatSettings(otherGUID, 0, 1024))
				})

				last.runCausal(arguments...)
				last.runCausal("submit")

				s.expectPushed("main", bayMeta, header+formatSettings(harborGUID, 0, 32))
				s.expectPushed("main", newAsset+".meta", formatSettings(otherGUID, 0, 1024))
			})
		}
	}
}

func TestSidecarEditConflictsAtTheNewPathOfItsGUID(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	combineWithSetting("setting last", alice, bob, func() {
		alice.moveWithSidecar(harbor, bay)
		alice.WriteFile(bayMeta, formatSettings(harborGUID, 1, 1024))
		alice.WriteFile(harbor, "a new asset")
		alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	})

	bob.expectRefusal(exitLocalEdits, "submit")
	refusal := bob.expectRefusal(exitLocalEdits, "merge")

	require.Contains(t, refusal, "text files have conflicts: "+bayMeta+"\n")
	require.Regexp(t, `(?s)<<<<<<< HEAD\n.*maxSize: 32\n=======\nreadable: 1\n`, bob.ReadFile(bayMeta))
	bob.WriteFile(bayMeta, formatSettings(harborGUID, 1, 32))
	bob.runCure(refusal)
	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 1, 32))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestSidecarWithARegeneratedGUIDConflictsAsText(t *testing.T) {
	t.Parallel()
	for _, order := range sidecarOrders {
		t.Run(order, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			last, arguments := combineWithSetting(order, alice, bob, func() {
				alice.runCausal("lock", harbor)
				alice.WriteFile(harbor, "harbor v2")
				alice.WriteFile(harborMeta, formatSettings(otherGUID, 1, 1024))
			})

			refusal := last.expectRefusal(exitLocalEdits, arguments...)
			if order != "merge" {
				refusal = last.expectRefusal(exitLocalEdits, "merge")
			}

			require.Contains(t, refusal, "text files have conflicts: "+harborMeta)
			last.WriteFile(harborMeta, formatSettings(otherGUID, 1, 32))
			last.runCure(refusal)
			s.expectPushed("main", harborMeta, formatSettings(otherGUID, 1, 32))
			s.expectPushed("main", harbor, "harbor v2")
		})
	}
}

func TestSidecarEditOfASquashedAssetFollowsALaterMove(t *testing.T) {
	const pier = "Maps/Pier.umap"
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.WriteFile(bay, "bay")
	alice.WriteFile(bayMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit", "-m", "Create the bay", "Maps")
	bob.runCausal("merge", "--squash", "props")
	bob.CommitFile(bayMeta, formatSettings(otherGUID, 0, 32))
	bob.runCausal("submit")
	alice.moveWithSidecar(bay, pier)
	alice.runCausal("submit", "-m", "Move the bay")

	alice.runCausal("merge", "main")
	alice.runCausal("submit")

	s.expectPushed("props", pier+".meta", formatSettings(otherGUID, 0, 32))
	require.NoFileExists(t, alice.GetPath(bayMeta))
}

// squashSettingAndMove squashes bob's maxSize of 32 from props onto main, where alice then moves the harbor to the bay.
func squashSettingAndMove(t *testing.T, reusesPath bool) (s *studio, alice, bob artist) {
	s, alice, bob = joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	alice.runCausal("merge", "--squash", "props")
	alice.runCausal("submit")
	alice.moveWithSidecar(harbor, bay)
	if reusesPath {
		alice.WriteFile(harbor, "a new asset")
		alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	}
	alice.runCausal("submit", "-m", "Move the harbor", "Maps")
	return s, alice, bob
}

func TestSettingAfterASquashFollowsAnAssetWhosePathIsReused(t *testing.T) {
	s, alice, bob := squashSettingAndMove(t, true)
	bob.submitSettings(0, 64)

	alice.runCausal("merge", "props")
	alice.runCausal("submit")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 64))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestRevertOfASquashedSettingConflictsAtTheNewPathOfItsAsset(t *testing.T) {
	s, alice, bob := squashSettingAndMove(t, false)
	bob.submitSettings(0, 1024)

	refusal := alice.expectRefusal(exitLocalEdits, "merge", "props")

	require.Contains(t, refusal, "text files have conflicts: "+bayMeta+"\n")
	alice.WriteFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.runCure(refusal)
	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
}

func TestEditOfADeletedScriptsSidecarConflictsBesideANewScript(t *testing.T) {
	const oldMeta, newMeta = "Old.cs.meta", "New.cs.meta"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Old.cs", "class Old {}\n")
	alice.CommitFile(oldMeta, formatSettings(harborGUID, 0, 1024))
	assetSettings := strings.Repeat("an asset's setting\n", 20) + formatSettings(strings.Repeat("a", 32), 0, 1024)
	alice.CommitFile(harborMeta, assetSettings)
	alice.runCausal("submit")
	bob := s.joinWithClone("bob", "a")
	bob.CommitFile(harborMeta, assetSettings+"added: 1\n") // This edit goes with its deleted asset, without a conflict.
	alice.runCausal("lock", harbor)
	alice.RunGit("rm", "Old.cs", oldMeta, harbor, harborMeta)
	alice.CommitFile(newMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit")
	bob.CommitFile(oldMeta, formatSettings(harborGUID, 0, 32))

	bob.expectRefusal(exitLocalEdits, "submit")
	refusal := bob.expectRefusal(exitLocalEdits, "merge")

	require.Contains(t, refusal, "text files have conflicts: "+oldMeta+"\n")
	bob.Run("rm", oldMeta)
	bob.runCure(refusal)
	s.expectPushed("main", newMeta, formatSettings(otherGUID, 0, 1024))
}

func TestPullThatGivesASettingToAnotherAssetStopsAndAdvisesAMerge(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	combineWithSetting("setting last", alice, bob, func() {
		alice.moveWithSidecar(harbor, bay)
		alice.WriteFile(harbor, "a new asset")
		alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	})

	bob.runCure(bob.RunExpectingFailure("to another asset", "git", "pull", "--no-rebase"))
	bob.runCausal("submit")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 32))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestKnownIssueStockRebaseGivesASettingToAnotherAsset(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	combineWithSetting("setting last", alice, bob, func() {
		alice.moveWithSidecar(harbor, bay)
		alice.WriteFile(harbor, "a new asset")
		alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	})

	output, err := bob.TryRun("git", "pull", "--rebase")

	testcluster.FailIfFixed(t, err != nil || bob.ReadFile(bayMeta) == formatSettings(harborGUID, 0, 32), output)
	bob.expectFile(harborMeta, formatSettings(otherGUID, 0, 32))
}

func TestSidecarEditFollowsAnAssetThatIsMovedOntoAnother(t *testing.T) {
	t.Parallel()
	const docksMeta = docks + ".meta"
	for name, keepsDocks := range map[string]bool{"which has moved on": true, "which is deleted": false} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			alice.CommitFile(docksMeta, formatSettings(otherGUID, 0, 1024))
			alice.runCausal("submit")
			bob.RunGit("pull")
			combineWithSetting("setting last", alice, bob, func() {
				alice.moveWithSidecar(docks, bay)
				alice.moveWithSidecar(harbor, docks)
				if !keepsDocks {
					alice.RunGit("rm", "--force", bay, bayMeta)
				}
			})

			bob.runCausal("submit")

			s.expectPushed("main", docksMeta, formatSettings(harborGUID, 0, 32))
			require.Empty(t, bob.RunGit("ls-tree", "origin/main", harborMeta))
			if keepsDocks {
				s.expectPushed("main", bayMeta, formatSettings(otherGUID, 0, 1024))
			}
		})
	}
}

func TestSidecarEditFollowsAnAssetThatWasMovedWithANewGUID(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	combineWithSetting("setting last", alice, bob, func() {
		alice.moveWithSidecar(harbor, bay)
		alice.WriteFile(bayMeta, formatSettings(otherGUID, 0, 1024))
	})
	alice.edit(bay, "bay v2")

	bob.runCausal("submit")

	s.expectPushed("main", bayMeta, formatSettings(otherGUID, 0, 32))
}

func TestRevertOfAMergedSettingFollowsAnAssetWhosePathIsReused(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	alice.moveWithSidecar(harbor, bay)
	alice.WriteFile(harbor, "a new asset")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit", "-m", "Move the harbor", "Maps")
	alice.runCausal("merge", "props")
	alice.expectFile(bayMeta, formatSettings(harborGUID, 0, 32))
	bob.submitSettings(0, 1024)

	alice.runCausal("merge", "props")
	alice.runCausal("submit")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestRevertOfASquashedSettingConflictsAfterBothSidesMergeAThirdBranch(t *testing.T) {
	s, alice, bob := squashSettingAndMove(t, true)
	alice.CommitFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.runCausal("submit")
	carol := s.joinWithClone("carol", "a")
	carol.RunGit("switch", "--no-track", "-c", "code", "origin/props~")
	carol.submitTextFile("code.txt")
	for _, user := range []artist{alice, bob} {
		user.runCausal("merge", "code")
		user.runCausal("submit")
	}

	s.resolveMovedSettings(alice, alice.expectRefusal(exitLocalEdits, "merge", "props"), 1024)
}

// resolveMovedSettings gives the bay maxSize in the conflict that refusal reports, and runs its advice on main.
func (s *studio) resolveMovedSettings(user artist, refusal string, maxSize int) {
	s.t.Helper()
	require.Contains(s.t, refusal, "text files have conflicts: "+bayMeta+"\n")
	require.Regexp(s.t, "<<<<<<< HEAD\nmaxSize: 1024\n=======\nmaxSize: 32\n>>>>>>>", user.ReadFile(bayMeta))
	user.WriteFile(bayMeta, formatSettings(harborGUID, 0, maxSize))
	user.runCure(refusal)
	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, maxSize))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestRepairOfAStockMergeTakesAnAmbiguousSettingOffAnotherAsset(t *testing.T) {
	s, alice, _ := squashSettingAndMove(t, true)
	alice.CommitFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.runCausal("submit")
	alice.RunGit("pull", "--no-rebase", "--no-edit", "--no-verify", "origin", "props")

	alice.runCausal("merge", "props")
	alice.runCausal("submit")

	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
	s.expectPushed("main", harborMeta, formatSettings(otherGUID, 0, 1024))
}

func TestAmbiguousSettingConflictsDespiteAUnionDriver(t *testing.T) {
	s, alice, _ := squashSettingAndMove(t, true)
	alice.CommitFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.CommitFile("Maps/.gitattributes", "*.meta merge=union\n")
	alice.runCausal("submit")

	refusal := alice.expectRefusal(exitLocalEdits, "merge", "props")

	require.Regexp(t, `(?s)^<<<<<<< HEAD\n.*maxSize: 1024\n=======\n.*maxSize: 32\n>>>>>>>`, alice.ReadFile(bayMeta))
	alice.WriteFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	alice.runCure(refusal)
	s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
}

func TestKnownIssueMergeDropsASettingThatTheMoverOnceTriedBesideAnotherChange(t *testing.T) {
	_, alice, bob := squashSettingAndMove(t, true)
	for _, settings := range [][2]int{{1, 32}, {0, 32}, {0, 64}} {
		alice.CommitFile(bayMeta, formatSettings(harborGUID, settings[0], settings[1]))
	}
	alice.runCausal("submit")
	bob.submitSettings(1, 32)

	output, err := alice.TryRun("git", "causal", "merge", "props")

	testcluster.FailIfFixed(t, err != nil || alice.ReadFile(bayMeta) == formatSettings(harborGUID, 1, 64), output)
	alice.expectFile(bayMeta, formatSettings(harborGUID, 0, 64))
}

func TestSettingThatTheMoverOnceTriedAndUndidConflicts(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.submitSettings(0, 32)
	alice.submitSettings(0, 1024)
	alice.moveWithSidecar(harbor, bay)
	alice.WriteFile(harbor, "a new asset")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit", "-m", "Move the harbor", "Maps")
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)

	s.resolveMovedSettings(alice, alice.expectRefusal(exitLocalEdits, "merge", "props"), 32)
}

func TestRevertOfASettingFollowsAMoveAfterACrissCrossMerge(t *testing.T) {
	t.Parallel()
	// Git selects the newer of the two merge bases.
	for _, textDate := range []string{"2001-01-01T00:00:00Z", "2037-01-01T00:00:00Z"} {
		t.Run(textDate, func(t *testing.T) {
			s, alice, bob := joinWithSettings(t)
			bob.RunGit("switch", "-c", "props")
			bob.submitSettings(0, 32)
			alice.withEnvironment("GIT_COMMITTER_DATE="+textDate).CommitFile("code.txt", "code\n")
			alice.RunGit("push")
			alice.Run("sh", "-c", "git fetch && git merge --no-edit origin/props")
			bob.Run("sh", "-c", "git fetch && git merge --no-edit origin/main && git push")
			alice.moveWithSidecar(harbor, bay)
			alice.runCausal("submit", "-m", "Move the harbor")
			bob.submitSettings(0, 1024)

			alice.runCausal("merge", "props")
			alice.runCausal("submit")

			s.expectPushed("main", bayMeta, formatSettings(harborGUID, 0, 1024))
		})
	}
}

func TestKnownIssueMergeDropsTheRevertOfASquashedSettingIfThePathIsReused(t *testing.T) {
	_, alice, bob := squashSettingAndMove(t, true)
	bob.submitSettings(0, 1024)

	output, err := alice.TryRun("git", "causal", "merge", "props")

	testcluster.FailIfFixed(t, err != nil || alice.ReadFile(bayMeta) == formatSettings(harborGUID, 0, 1024), output)
	alice.expectFile(bayMeta, formatSettings(harborGUID, 0, 32))
}

func TestKnownIssueRevertOfASettingIsDroppedAfterACrissCrossMergeOfAReusedPath(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	bob.RunGit("switch", "-c", "props")
	bob.submitSettings(0, 32)
	alice.moveWithSidecar(harbor, bay)
	alice.WriteFile(harbor, "a new asset")
	alice.WriteFile(harborMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit", "-m", "Move the harbor", "Maps")
	alice.runCausal("merge", "props")
	bob.runCausal("merge", "main")
	bob.CommitFile(bayMeta, formatSettings(harborGUID, 0, 1024))
	bob.runCausal("submit")
	alice.runCausal("submit")

	output, err := alice.TryRun("git", "causal", "merge", "props")

	testcluster.FailIfFixed(t, err != nil || alice.ReadFile(bayMeta) == formatSettings(harborGUID, 0, 1024), output)
	alice.expectFile(bayMeta, formatSettings(harborGUID, 0, 32))
}

func TestKnownIssueRenamesWithNewGUIDsCanSwapTheirSettings(t *testing.T) {
	const docksMeta, zone = docks + ".meta", "Maps/Zone.umap"
	s, alice, bob := joinWithSettings(t)
	alice.CommitFile(docksMeta, formatSettings(otherGUID, 0, 1024))
	alice.runCausal("submit")
	bob.RunGit("pull")
	firstGUID, secondGUID := strings.Repeat("1", 32), strings.Repeat("2", 32)
	combineWithSetting("setting last", alice, bob, func() {
		alice.moveWithSidecar(harbor, bay)
		alice.moveWithSidecar(docks, zone)
		alice.WriteFile(bayMeta, formatSettings(firstGUID, 0, 1024))
		alice.WriteFile(zone+".meta", formatSettings(secondGUID, 0, 1024))
		bob.WriteFile(docksMeta, formatSettings(otherGUID, 0, 64))
		bob.RunGit("add", docksMeta)
	})

	output, err := bob.TryRun("git", "causal", "submit")

	testcluster.FailIfFixed(t, err != nil || bob.ReadFile(bayMeta) == formatSettings(firstGUID, 0, 32), output)
	s.expectPushed("main", bayMeta, formatSettings(firstGUID, 0, 64))
}

func TestKnownIssueCarryOfAMoveBesideACopyWithTheSameGUIDDropsASetting(t *testing.T) {
	_, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.moveWithSidecar(harbor, bay)
	alice.Run("sh", "-c", "cp "+bay+" Maps/Copy.umap && cp "+bayMeta+" Maps/Copy.umap.meta")
	alice.runCausal("submit", "-m", "Move and copy the harbor", "Maps")
	bob.submitSettings(0, 32)

	output := bob.runCausal("lock", "--take", harbor)

	testcluster.FailIfFixed(t, strings.Contains(output, "Not taken") || bob.ReadFile(bayMeta) == formatSettings(harborGUID, 0, 32), output)
	bob.expectFile(bayMeta, formatSettings(harborGUID, 0, 1024))
}
