package artist_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	lampGUID   = "0123456789abcdef0123456789abcdef"
	scriptGUID = "fedcba9876543210fedcba9876543210"
)

func formatMeta(guid, settings string) string {
	return "fileFormatVersion: 2\nguid: " + guid + "\n" + settings
}

func buildAsset(payload string, names ...string) string {
	return string(evidencetest.BuildAsset(names, []byte(payload)))
}

func buildRedirector(targetPackage string) string {
	return string(evidencetest.BuildRedirector(targetPackage, nil))
}

// submitFiles writes files, deletes those whose content is empty, and submits all changes.
func (a artist) submitFiles(files map[string]string) string {
	a.t.Helper()
	for path, content := range files {
		if content == "" {
			a.RunGit("rm", "--quiet", path)
		} else {
			a.WriteFile(path, content)
		}
	}
	a.runCausal("submit", "-m", "Save")
	return a.GetRevision("HEAD")
}

// expectChangedPaths compares the paths that main has changed on the server since revision.
func (s *studio) expectChangedPaths(revision string, expected ...string) {
	s.t.Helper()
	output := s.join("carol", "c").RunGit("diff", "--name-only", "--no-renames", revision, "HEAD")
	require.ElementsMatch(s.t, expected, strings.Fields(output))
}

func TestCarryOfAnActorLeavesTheRestOfItsCommits(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	mainTip := bob.GetRevision("HEAD")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor, docks, crate)
	alice.submitFiles(map[string]string{harbor: "harbor v1", docks: "", "Maps/Actor.uasset": "actor v0"})
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{
		harbor: "harbor v2", crate: "", "Secret/Boss.uasset": "boss v0", "Source/Boss.cpp": "unfinished",
	})

	require.NotContains(t, bob.expectRefusal(exitBehind, "lock", harbor), "move")
	bob.edit(harbor, "harbor v3")

	studio.expectChangedPaths(mainTip, harbor)
}

func TestCarryTakesReferencedAssetsAndNamesReferencedScripts(t *testing.T) {
	const lamp, texture, script = "Props/Lamp.uasset", "Art/a.bin", "Scripts/Flicker.cs"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	mainTip := bob.GetRevision("HEAD")
	alice.RunGit("switch", "-c", "props")
	alice.submitFiles(map[string]string{
		texture: "texture\x00", texture + ".import": `uid="uid://c4texture"` + "\n",
		lamp: "uid://c4texture", lamp + ".meta": formatMeta(lampGUID, ""), "Props/Lamps.uasset": "unused",
	})
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{
		harbor: "/Game/Props/Lamp, guid: " + scriptGUID,
		script: "class Flicker {}", script + ".meta": formatMeta(scriptGUID, ""),
	})
	alice.submitFiles(map[string]string{script: "", script + ".meta": ""})

	output := bob.runCausal("lock", "--sync", harbor)

	testcluster.RequireContainsAll(t, output, harbor+" refers to "+script, "git causal merge props")
	bob.submitFiles(map[string]string{harbor: "harbor v2"})
	studio.expectChangedPaths(mainTip, harbor, lamp, lamp+".meta", texture, texture+".import")
}

func TestAdvisedMergeBringsAReferencedScriptOfADeletedBranch(t *testing.T) {
	const script = "Scripts/Flicker.cs"
	for name, isLanded := range map[string]bool{"unlanded": false, "landed": true} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
			bob.RunGit("switch", "-c", "lighting")
			bob.submitFiles(map[string]string{"Notes.txt": "notes"})
			lightingTip := bob.GetRevision("HEAD")
			alice.RunGit("switch", "-c", "props")
			alice.runCausal("lock", harbor)
			alice.submitFiles(map[string]string{
				harbor: "guid: " + scriptGUID, script: "class Flicker {}", script + ".meta": formatMeta(scriptGUID, ""),
			})
			revision := alice.GetRevision("HEAD")
			if isLanded {
				alice.RunGit("push", "origin", "HEAD:main")
			}
			alice.RunGit("push", "origin", ":props")

			require.Contains(t, bob.runCausal("lock", "--take", harbor), "git causal merge "+revision)
			require.Contains(t, bob.expectRefusal(exitUsage, "merge", "--squash", revision), "needs a branch")
			bob.runCausal("merge", revision)
			bob.runCausal("submit")

			alice.RunGit("fetch", "origin")
			changedPaths := alice.RunGit("diff", "--name-only", lightingTip, "origin/lighting")
			require.ElementsMatch(t, []string{harbor, script, script + ".meta"}, strings.Fields(changedPaths))
		})
	}
}

func TestSyncSaysWhichReferenceNeedsAMove(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks, harbor)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v0", harbor: buildAsset("v1", "/Game/Props/Pier")})

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", harbor)

	require.Contains(t, refusal, harbor+" needs "+pier+". "+docks+" was moved to "+pier)
	require.NotContains(t, bob.expectRefusal(exitBehind, "lock", "--sync", docks), " needs ")
}

func TestSyncOfARedirectorSaysWhereTheAssetWent(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{"main", "props"} {
		t.Run(branch, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			alice.RunGit("switch", "-C", branch)
			alice.runCausal("lock", docks)
			alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Props/Pier"), pier: "docks v1"})

			refusal := bob.expectRefusal(exitBehind, "lock", "--sync", docks)

			require.Contains(t, refusal, docks+" was moved to "+pier)
			bob.expectFile(docks, "docks v0")
			studio.expectLocks()
			require.Contains(t, bob.runCure(refusal), "close it without saving")
			bob.expectFile(pier, "docks v1")
		})
	}
}

func TestSyncSaysWhereAnAssetWentThoughAnotherHasItsPath(t *testing.T) {
	t.Parallel()
	for _, branch := range []string{"main", "props"} {
		t.Run(branch, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			alice.RunGit("switch", "-C", branch)
			alice.runCausal("lock", docks)
			alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Props/Quay"), "Props/Quay.umap": "docks v1"})
			alice.edit(docks, "other docks")

			require.Contains(t, bob.expectRefusal(exitBehind, "lock", "--sync", docks), docks+" was moved to Props/Quay.umap")
		})
	}
}

func TestSidecarOfTheBranchFollowsACarriedMove(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{docks + ".meta": formatMeta(lampGUID, seededNotes)})
	bob := studio.join("bob", "b")
	bob.edit(docks+".meta", formatMeta(lampGUID, seededNotes+"bob\n"))
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", "--sync", docks)
	alice.submitFiles(map[string]string{
		docks: "", docks + ".meta": "", pier: "docks v1", pier + ".meta": formatMeta(lampGUID, "alice\n"+seededNotes+"bob\n"),
	})

	bob.runCausal("lock", "--take", docks)

	bob.expectAbsent(docks + ".meta")
	bob.expectFile(pier+".meta", formatMeta(lampGUID, "alice\n"+seededNotes+"bob\n"))
}

func TestEveryCommandTakesAFileWithItsSidecars(t *testing.T) {
	const cache = harbor + ".import"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{cache: "cache\x00v0", harborMeta: "scale 1\n"})
	alice.RunGit("switch", "-c", "props")

	alice.runCausal("lock", harbor)
	studio.expectLocks(harbor + ":alice")
	alice.runCausal("unlock", harbor)
	studio.expectLocks()

	alice.runCausal("lock", harbor)
	for path, content := range map[string]string{harbor: "harbor v1", cache: "cache\x00v1", harborMeta: "scale 2\n", notes: "draft"} {
		alice.WriteFile(path, content)
	}
	alice.runCausal("submit", "-m", "Edit the harbor", harbor)
	alice.expectChanges(" M " + notes)

	bob := studio.join("bob", "b")
	output := alice.runCausal("retract", harbor)
	bob.runCausal("lock", cache)
	bob.runCure(output)
	bob.expectFile(harbor, "harbor v1")
	bob.expectFile(cache, "cache\x00v1")
	bob.expectFile(harborMeta, "scale 2\n")
}

func TestSubmitOfADirectoryIgnoresAnUnrelatedDelete(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", docks)
	alice.RunGit("rm", "--quiet", docks)
	alice.WriteFile("Props/Lamp.uasset", "lamp v0")

	alice.runCausal("submit", "-m", "Add a lamp", "Props")

	alice.expectChanges("D  " + docks)
	studio.expectPushed("main", docks, "docks v0")
}

func TestDeleteWithoutEvidenceOffersWhatItsCommitAdded(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "pier v0"})

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", docks)

	testcluster.RequireContainsAll(t, refusal, docks+" was deleted", "added "+pier)
	bob.runCure(refusal)
	bob.expectAbsent(pier)
	bob.Run("sh", "-c", listCures(refusal)[1])
	bob.expectFile(pier, "pier v0")
	bob.runCausal("unlock", "--all")
	require.Contains(t, alice.runCure(alice.runCausal("retract", docks)), "Retracted the edits of 1 file: "+pier)
}

func TestSyncAsksBeforeReplacingAnEditFromAMergeableInterval(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]string{"edit": "bob's notes", "revert": seededNotes} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			admin := studio.join("admin", "a")
			setAttribute := func(attribute string) {
				admin.submitFiles(map[string]string{".gitattributes": testcluster.Attributes + notes + " " + attribute + "\n"})
			}
			setAttribute("lockable")
			admin.edit(notes, "notes v1")
			setAttribute("-lockable")
			bob := studio.join("bob", "b")
			bob.RunGit("switch", "-c", "work")
			bob.submitFiles(map[string]string{notes: content})
			setAttribute("lockable")

			refusal := bob.expectRefusal(exitBehind, "lock", "--sync", notes)

			bob.expectFile(notes, content)
			if output, err := bob.TryRun("sh", "-c", listCures(refusal)[0]); err != nil {
				_, overwrite, _ := strings.Cut(output, "Nothing was restored")
				bob.runCure(overwrite)
			}
			bob.runCausal("submit", "-m", "Keep the notes")
			studio.expectPushed("work", notes, content)
			studio.expectLocks()
		})
	}
}

func TestEditAfterASoftResetOfItsCarryIsSubmitted(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.RunGit("reset", "--soft", "HEAD~")
	s.bob.WriteFile(docks, "docks v2")

	s.bob.runCausal("submit", "-m", "Edit the docks")

	s.expectPushed("main", docks, "docks v2")
	s.expectPushed("main", harbor, "harbor v0")
}

func TestStagedSquashIsNotTakenForASoftResetOfItsCarry(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	alice.edit(docks, "docks v1")
	bob.runCausal("lock", "--sync", harbor, docks)
	bob.Run("sh", "-c", "git fetch && git reset --hard origin/main && git merge --squash origin/props")
	bob.WriteFile(harbor, "harbor v2")

	bob.RunExpectingFailure("has a newer edit that your change", "git", "causal", "submit", "-m", "Land the props")

	s.expectPushed("main", harbor, "harbor v0")
}

func TestUnlockDropsACarryThatWasReset(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"--soft", "--mixed"} {
		t.Run(mode, func(t *testing.T) {
			s := newCarryStudio(t)
			s.bob.runCausal("lock", "--sync", harbor, docks)
			s.bob.RunGit("reset", mode, "HEAD~")
			s.bob.WriteFile(docks, "docks v2")

			require.Contains(t, s.bob.runCausal("unlock", harbor), "Dropped")

			s.bob.expectFile(harbor, "harbor v0")
			s.bob.expectFile(docks, "docks v2")
			s.bob.expectRefusal(exitLocalEdits, "unlock", docks)
			require.Equal(t, s.mainTip, s.bob.GetRevision("HEAD"))
		})
	}
}

func TestSyncOfASquashedRevertNeedsNoChoice(t *testing.T) {
	s := newCarryStudio(t)
	s.alice.edit(harbor, "harbor v0")
	s.alice.RunGit("push", "origin", ":props")

	s.bob.edit(harbor, "harbor v2")

	s.expectChangedPaths(s.mainTip, harbor)
}

func TestAdvisedMergeBringsAReferencedScriptOfABranchWhoseNameIsReused(t *testing.T) {
	const script = "Scripts/Flicker.cs"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{
		harbor: "guid: " + scriptGUID, script: "class Flicker {}", script + ".meta": formatMeta(scriptGUID, ""),
	})
	alice.RunGit("push", "origin", ":props")
	alice.RunGit("push", "origin", "main:refs/heads/props")

	cures := listCures(bob.runCausal("lock", "--take", harbor))
	mergeIndex := slices.IndexFunc(cures, func(cure string) bool { return strings.HasPrefix(cure, "git causal merge ") })
	require.NotEqual(t, -1, mergeIndex, cures)
	bob.Run("sh", "-c", cures[mergeIndex])
	bob.runCausal("submit")

	alice.RunGit("fetch", "origin")
	require.Contains(t, alice.RunGit("show", "origin/main:"+script), "class Flicker {}")
}
