package artist_test

import (
	"slices"
	"strings"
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

// chooseDestination returns the command with --to that refusal prints for path.
func (a artist) chooseDestination(refusal, path string) string {
	a.t.Helper()
	cures := listCures(refusal)
	index := slices.IndexFunc(cures, func(command string) bool { return strings.Contains(command+" ", " --to "+path+" ") })
	require.GreaterOrEqual(a.t, index, 0, "the refusal does not offer %s:\n%s", path, refusal)
	return cures[index]
}

// overwriteDestination follows the offer of path in refusal, requires a question that contains replacedEdit, and confirms it.
func (a artist) overwriteDestination(refusal, path, replacedEdit string) {
	a.t.Helper()
	a.runCure(a.RunExpectingFailure(replacedEdit, "sh", "-c", a.chooseDestination(refusal, path)))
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
		require.Contains(t, bob.expectRefusal(exitRefused, "restore", revision, path), "the same asset as "+docks)
	}
	studio.expectLocks()
	bob.expectChanges()

	bob.overwriteDestination(bob.expectRefusal(exitRefused, "restore", revision, pier), docks, mainTip+" by alice")
	bob.runCausal("submit", "-m", "Restore my docks")
	studio.expectChangedPaths(mainTip, docks, docks+".meta")
	studio.expectPushed("main", docks, "bob's docks")
}

func TestRestoreOfBothEndsOfARetractedMoveTakesItWhole(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	mainTip := alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks)
	revision := alice.submitFiles(map[string]string{docks: "", docks + ".meta": "", pier: "docks v1", pier + ".meta": meta})
	alice.runCausal("retract", docks)
	alice.RunGit("switch", "main")

	cures := listCures(alice.expectRefusal(exitRefused, "restore", revision, pier+".meta"))
	alice.expectChanges()
	alice.Run("sh", "-c", cures[len(cures)-1])

	alice.runCausal("submit", "-m", "Move the docks after all")
	studio.expectChangedPaths(mainTip, docks, docks+".meta", pier, pier+".meta")
	alice.expectAbsent(docks)
	alice.expectFile(pier+".meta", meta)
}

func TestRestoreAsksBeforeItReplacesALaterEditOfTheSidecar(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "scale: 1\n")
	revision := alice.submitFiles(map[string]string{docks + ".meta": meta})
	mainTip := alice.edit(docks+".meta", formatMeta(lampGUID, "scale: 2\n"))

	refusal := alice.expectRefusal(exitRefused, "restore", revision, docks)

	testcluster.RequireContainsAll(t, refusal, docks+".meta lacks 1 later edit", mainTip+" by alice")
	alice.runCure(refusal)
	alice.expectFile(docks+".meta", meta)
}

func TestRestoreAsksBeforeItGivesAnAssetAnotherGUID(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	meta, otherMeta := formatMeta(lampGUID, ""), formatMeta("0123456789abcdef0123456789abcde0", "")
	mainTip := alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.runCausal("lock", docks)
	alice.WriteFile(docks, "docks v1")
	alice.WriteFile(docks+".meta", otherMeta)
	alice.RunGit("commit", "--all", "-m", "Change the GUID")
	alice.RunGit("branch", "saved")
	alice.RunGit("reset", "--hard", mainTip)

	refusal := alice.expectRefusal(exitRefused, "restore", "saved", docks)

	testcluster.RequireContainsAll(t, refusal, docks+".meta has another GUID", "Or replace the GUID")
	alice.expectChanges()
	alice.runCure(refusal)
	alice.expectFile(docks, "docks v1")
	alice.expectFile(docks+".meta", meta)
	alice.runCausal("restore", "saved", docks, "--overwrite")
	alice.expectFile(docks+".meta", otherMeta)
}

func TestRestoreAsksAboutAFileThatHasItsGUIDWithoutAMove(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	revision := alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", docks + ".meta": ""})
	alice.submitFiles(map[string]string{pier: "docks v1", pier + ".meta": meta})

	refusal := alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, docks)

	alice.expectChanges()
	alice.overwriteDestination(refusal, pier, "by alice")
	alice.expectFile(pier, "docks v0")
	alice.expectAbsent(docks)
}

func TestRestoreOfARetractedNewFileThatIsNotMarkedLockable(t *testing.T) {
	const logo = "Art/logo.tga"
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Art/.gitattributes", "*.tga filter=lfs diff=lfs merge=lfs -text\n")
	alice.runCausal("submit")
	alice.RunGit("switch", "-c", "feature")
	revision := alice.CommitFile(logo, "logo v1")
	alice.runCausal("submit")
	alice.runCausal("retract", logo)
	alice.RunGit("switch", "main")

	alice.runCausal("restore", revision, logo)

	alice.runCausal("submit", "-m", "Put the logo back")
	s.expectPushed("main", logo, "logo v1")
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
	t.Parallel()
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

	bob.overwriteDestination(refusal, pier, "by alice")
	bob.runCausal("submit", "-m", "Restore my docks")
	studio.expectChangedPaths(mainTip, pier)
}

func TestRestoreOfAStashedVersionAsksBeforeItReplacesTheHead(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	bob.WriteFile(docks, "bob's docks")
	bob.RunGit("stash")
	mainTip := alice.edit(docks, "docks v1")
	bob.RunGit("pull")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	refusal := bob.expectRefusal(exitRefused, "restore", bob.rescueAll(), docks)

	testcluster.RequireContainsAll(t, refusal, mainTip+" by alice", "--overwrite")
	bob.expectFile(docks, "docks v1")
	bob.runCure(refusal)
	bob.expectFile(docks, "bob's docks")
}

func TestRestoreAsksBeforeItReplacesAnEditAfterAMoveThatPrecedesTheScope(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	original := alice.GetRevision("HEAD")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v0"})
	alice.edit(pier, "docks v1")
	alice.runCausal("scope", "create", "release", "--from", "origin/main")
	alice.RunGit("switch", "release")

	refusal := alice.expectRefusal(exitRefused, "restore", original, docks)

	alice.expectFile(pier, "docks v1")
	alice.overwriteDestination(refusal, pier, "1 later edit")
	alice.expectFile(pier, "docks v0")
}

func TestRestoreRefusesCommittedConflictMarkers(t *testing.T) {
	t.Parallel()
	for _, conflictPath := range []string{docks, docks + ".meta"} {
		t.Run(conflictPath, func(t *testing.T) {
			studio := newStudio(t)
			alice := studio.join("alice", "a")
			alice.RunGit("switch", "-c", "props")
			alice.CommitFile(crate, "crate v1")
			alice.CommitFile(docks, "docks v1")
			alice.CommitFile(conflictPath, "<<<<<<< HEAD\ndocks v1\n=======\ndocks v2\n>>>>>>> main\n")
			alice.RunGit("switch", "main")

			refusal := alice.expectRefusal(exitLocalEdits, "restore", "--overwrite", "props", crate, docks)

			require.Contains(t, refusal, conflictPath+" has conflict markers")
			alice.expectChanges()
			studio.expectLocks()
			for _, command := range listCures(refusal) {
				alice.Run("sh", "-c", command)
			}
			alice.expectFile(crate, "crate v1")
			alice.expectFile(docks, "docks v1")
		})
	}
}

func TestRestoreOfAPushedVersionFromAConflictBringsItsSidecar(t *testing.T) {
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	alice.submitFiles(map[string]string{docks + ".meta": meta})
	alice.WriteFile(docks, "docks v1")
	alice.RunGit("stash")
	alice.edit(docks, "docks v1")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "docks v2"})
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", docks + ".meta": "", pier: "docks v3", pier + ".meta": meta})
	alice.runCausal("lock", pier)
	alice.submitFiles(map[string]string{pier: "", pier + ".meta": ""})
	alice.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	alice.runCausal("restore", "--overwrite", alice.rescueAll(), docks)

	alice.expectFile(pier, "docks v1")
	alice.expectFile(pier+".meta", meta)
}

func TestRestoreAsksAboutTheAssetOfAFileThatGitPutInARenamedDirectory(t *testing.T) {
	const first, second, third = "Old/Lamp.uasset", "Old/Light.uasset", "New/Light.uasset"
	studio := newStudio(t)
	alice, meta := studio.join("alice", "a"), formatMeta(lampGUID, "")
	alice.submitFiles(map[string]string{first: "lamp v0", first + ".meta": meta})
	moveAsset := func(source, destination string) string {
		alice.runCausal("lock", source)
		return alice.submitFiles(map[string]string{
			source: "", source + ".meta": "", destination: "lamp at " + destination, destination + ".meta": meta,
		})
	}
	firstMove := moveAsset(first, second)
	mainTip := moveAsset(second, third)
	alice.RunExpectingFailure("CONFLICT (file location)", "git", "revert", "--no-edit", firstMove)
	revision := alice.rescueAll()
	alice.RunGit("revert", "--abort")

	alice.overwriteDestination(alice.expectRefusal(exitRefused, "restore", revision, "New/Lamp.uasset"), third, "by alice")

	alice.runCausal("submit", "-m", "Restore the lamp")
	studio.expectChangedPaths(mainTip, third)
	studio.expectPushed("main", third, "lamp v0")
}

func TestRestoreAsksAboutAMoveThatFollowsADelete(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	meta := formatMeta(lampGUID, "")
	var revisions []string
	for _, files := range []map[string]string{
		{docks: "docks v1", docks + ".meta": meta},
		{docks: "", docks + ".meta": ""},
		{docks: "docks v2", docks + ".meta": meta},
		{docks: "", docks + ".meta": "", pier: "docks v2", pier + ".meta": meta},
	} {
		alice.runCausal("lock", docks)
		revisions = append(revisions, alice.submitFiles(files))
	}

	refusal := alice.expectRefusal(exitRefused, "restore", "--overwrite", revisions[0], docks)
	require.Contains(t, refusal, "may be the same asset as "+pier)
	alice.expectChanges()
	alice.overwriteDestination(refusal, pier, "by alice")
	alice.expectAbsent(docks)
	alice.expectFile(pier, "docks v1")
}

func TestRestoreAsksBeforeItReplacesTheHeadAtTheEndOfAnUnpushedMove(t *testing.T) {
	studio := newStudio(t)
	mainTip := studio.join("alice", "a").edit(crate, "crate v1")
	bob := studio.join("bob", "b")
	bob.RunGit("mv", "--force", docks, crate)
	bob.RunGit("commit", "-m", "Move the docks over the crate")

	refusal := bob.expectRefusal(exitRefused, "restore", mainTip, docks)

	bob.RunExpectingFailure(mainTip+" by alice", "sh", "-c", bob.chooseDestination(refusal, crate))
}

func TestRestoreOfASquashOfRetractedMovesLeavesOneCopy(t *testing.T) {
	const quay = "Props/Quay.uasset"
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v0"})
	alice.runCausal("lock", pier)
	alice.submitFiles(map[string]string{pier: buildRedirector("/Game/Props/Quay"), quay: "docks v1"})
	alice.runCausal("unlock", "--all")
	alice.runCausal("retract", "--branch", "props")
	bob.RunGit("fetch", "origin")
	bob.RunGit("switch", "-c", "squash")
	bob.RunGit("merge", "--squash", "origin/props")
	bob.RunGit("commit", "-m", "Squash the moves")
	bob.RunGit("switch", "main")

	refusal := bob.expectRefusal(exitRefused, "restore", "squash", pier, quay)

	bob.overwriteDestination(refusal, docks, "1 later edit")
	studio.expectLocks(docks + ":bob")
	require.Equal(t, docks, strings.TrimSpace(bob.RunGit("diff", "--name-only", "HEAD")))
	require.Empty(t, bob.RunGit("ls-files", "--others"))
}

func TestRestoreAsksAboutARetractedMoveThatAnUnpushedCommitHas(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v0"})
	alice.runCausal("lock", pier)
	revision := alice.submitFiles(map[string]string{pier: "docks v1"})
	alice.runCausal("unlock", "--all")
	bob.RunGit("fetch", "origin")
	bob.RunGit("merge", "origin/props^")
	alice.runCausal("retract", "--branch", "props")

	refusal := bob.expectRefusal(exitRefused, "restore", revision, pier)

	require.Contains(t, bob.Run("sh", "-c", bob.chooseDestination(refusal, pier)), "Restored "+pier+" from revision")
	require.Equal(t, pier, strings.TrimSpace(bob.RunGit("diff", "--name-only", "HEAD")))
	require.Empty(t, bob.RunGit("ls-files", "--others"))
}

func TestRestoreOfARevertWithAnAmbiguousSourceAsksForTheDestination(t *testing.T) {
	const movedPath, unrelatedPath = "Props/Docks.umap", "Harbor/Docks.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", movedPath: "docks v1"})
	alice.submitFiles(map[string]string{unrelatedPath: "other asset"})
	alice.RunGit("switch", "-c", "revert")
	alice.RunGit("revert", "--no-commit", "HEAD~2..HEAD")
	alice.RunGit("commit", "-m", "Revert both commits")
	alice.RunGit("switch", "main")

	alice.overwriteDestination(alice.expectRefusal(exitRefused, "restore", "revert", docks), movedPath, "by alice")

	alice.expectFile(movedPath, "docks v0")
	alice.expectFile(unrelatedPath, "other asset")
}
