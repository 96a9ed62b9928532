package artist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/testing/testcluster"
)

// expectUnsafeToPush checks that status lists path, and does not call it safe.
func (a artist) expectUnsafeToPush(path string) {
	a.t.Helper()
	var result status.Result
	a.readJSON(&result, "status")
	for _, report := range result.Files {
		if report.Path == path {
			require.False(a.t, report.IsSafeToPush, path)
			return
		}
	}
	a.t.Fatalf("status does not list %s", path)
}

func (s *studio) joinWithOnlyMaps(user string) artist {
	a := artist{s.cluster.NewUserShell(user), s.t}
	a.runCausal("clone", s.GetURL("a"), "game", "--dir=Maps")
	return a.enter("game")
}

func TestSubmitRefusesAFileInPlaceOfAnOmittedDirectory(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.CommitFile("Tools/export/mesh.py", "mesh\n")
	bob.RunGit("push")
	alice := s.joinWithOnlyMaps("alice")
	alice.Run("ln", "-s", "../shared", "Tools")

	alice.expectUnsafeToPush("Tools")
	refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Link the tools")

	require.Equal(t, bob.GetRevision("HEAD"), bob.fetchMain())
	alice.runCure(refusal)
	require.Contains(t, alice.runCausal("submit", "-m", "Link the tools"), "Tools/export/mesh.py")
}

func TestSubmitRefusesADirectoryInPlaceOfAHiddenFile(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.Run("sh", "-c", "git update-index --skip-worktree "+notes+" && rm "+notes)
	alice.WriteFile(notes+"/new.txt", "new\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Replace the notes"))

	require.Contains(t, alice.runCausal("submit", "-m", "Replace the notes"), "Deleted 1 file: "+notes)
}

func TestSubmitAsksAboutTheUnstagedDeleteOfAStagedEdit(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.WriteFile("draft.txt", "renamed after it was staged\n")
	alice.Run("sh", "-c", "git add --all && mv draft.txt final.txt && rm "+harbor)

	alice.expectUnsafeToPush(harbor)
	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit"))

	alice.runCausal("submit", "-m", "Edit")
	s.expectPushed("main", harbor, "harbor v1")
	require.NoFileExists(t, alice.GetPath("draft.txt"))
}

func TestSubmitAsksAboutWhatAKilledWriteHasStagedOutsideTheCone(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.CommitFile("Source/edited.txt", "base\n")
	bob.CommitFile("Source/deleted.txt", "base\n")
	bob.Run("sh", "-c", "git push && git switch -c other && git rm Source/deleted.txt")
	bob.RunGit("update-index", "--add", "--cacheinfo", "160000,"+bob.GetRevision("HEAD")+",Maps/Library")
	bob.CommitFile("Source/edited.txt", "unfinished\n")
	bob.CommitFile("Source/added.txt", "unfinished\n")
	bob.RunGit("push", "origin", "other")
	alice, oldTip := s.joinWithOnlyMaps("alice"), bob.fetchMain()
	alice.runWithFault("KILL_AT_COMMIT="+filepath.Join(t.TempDir(), "reached"), "merge", "other")
	alice.WriteFile(readme, "edited\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit"))

	alice.runCausal("submit", "-m", "Edit")
	bob.expectOnlyChangeOnMain(oldTip, readme)
}

// failSwitchToWIP runs a stock switch to the branch wip, which fails at the first file with the extension .slow.
func (a artist) failSwitchToWIP() {
	a.t.Helper()
	a.WriteFile(".git/info/attributes", "*.slow filter=slow\n")
	a.RunExpectingFailure("slow", "git", "-c", "filter.slow.smudge=false", "-c", "filter.slow.required=true", "switch", "wip")
}

func TestSubmitAsksAboutTheFilesOfAFailedStockSwitch(t *testing.T) {
	runForEachCommand(t, func(s *studio, repair string) {
		alice := s.joinWithClone("alice", "a")
		alice.RunGit("switch", "--create", "wip")
		alice.CommitFile("Code/private.txt", "private\n")
		alice.CommitFile("z.slow", "large\n")
		alice.RunGit("switch", "main")
		alice.CommitFile(notes, "landed\n")
		alice.CommitFile("landed.txt", "landed\n")
		oldTip := alice.edit(harbor, "harbor v1")
		alice.runCausal("lock", harbor, docks)
		alice.failSwitchToWIP()
		alice.expectFile(harbor, "harbor v0")
		alice.Run("sh", "-c", repair)
		alice.WriteFile(docks, "docks v1")

		alice.expectUnsafeToPush(harbor)
		alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit the docks"))

		alice.runCausal("submit", "-m", "Edit the docks")
		alice.expectOnlyChangeOnMain(oldTip, docks)
	}, "true", "git restore landed.txt")
}

func TestSubmitAsksAboutAFailedSwitchAfterAPullThatAlsoMovesItsTarget(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.RunGit("switch", "--create", "wip")
	bob.submitFiles(map[string]string{notes: "unfinished\n", "z.slow": "large\n"})
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("fetch", "origin", "wip:refs/remotes/origin/wip")
	alice.failSwitchToWIP()
	bob.submitFiles(map[string]string{notes: "later\n"})
	bob.RunGit("switch", "main")
	bob.submitFiles(map[string]string{readme: "pulled\n"})
	alice.Run("sh", "-c", "git fetch origin wip:refs/remotes/origin/wip && git pull")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))

	alice.expectChanges()
}

func TestUndoOfAnEditThatAnOlderBranchLacksNeedsNoConfirmation(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("branch", "older")
	alice.CommitFile(readme, "edited\n")
	alice.RunGit("branch", "old")
	alice.CommitFile(notes, "edited\n")
	alice.WriteFile(notes, seededNotes)

	alice.runCausal("submit", "-m", "Undo the edit")

	s.expectPushed("main", notes, seededNotes)
}

// The state equals that after a deliberate "git checkout HEAD~ -- .".
func TestKnownIssueSubmitPublishesAStockSwitchThatStoppedAfterItsLastFile(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(notes, "landed\n")
	alice.RunGit("push")
	alice.killAfterIndexWrite("switch", "--detach", "HEAD~")

	output, err := alice.TryRun("git", "causal", "submit", "-m", "Nothing")

	testcluster.FailIfFixed(t, err != nil, output)
	s.expectPushed("main", notes, seededNotes)
}

func TestSubmitDropsNoRevertOfAChangeThatAnotherUserHasPicked(t *testing.T) {
	t.Parallel()
	pickedNotes := strings.Replace(cheatNotes, "seven", "fixed", 1)
	for name, finalNotes := range map[string]string{"file": seededNotes, "line": strings.Replace(seededNotes, "seven", "fixed", 1)} {
		for cureIndex, expected := range []string{finalNotes, pickedNotes} {
			t.Run(name+[]string{" is undone", " is kept"}[cureIndex], func(t *testing.T) {
				s := newStudio(t)
				alice, bob := s.join("alice", "a"), s.join("bob", "a")
				alice.CommitFile(notes, pickedNotes)
				bob.CommitFile("other.txt", "other\n")
				bob.RunGit("fetch", alice.Directory, "main")
				bob.Run("sh", "-c", "git cherry-pick FETCH_HEAD && git push")
				alice.CommitFile(notes, finalNotes)

				refusal := alice.RunExpectingFailure("would drop your revert", "git", "causal", "submit")

				alice.Run("sh", "-c", listCures(refusal)[cureIndex])
				s.expectPushed("main", notes, expected)
			})
		}
	}
}

func TestSubmitMergesARevertBesideAnEditOfOtherLines(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(notes, cheatNotes)
	alice.CommitFile(notes, seededNotes)
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.RunGit("push")

	alice.runCausal("submit")

	s.expectPushed("main", notes, seededNotes+"bob\n")
}

func TestLaterChoiceWithoutRelatedFilesReplacesTheEarlierOne(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	mainTip := alice.GetRevision("HEAD")
	alice.RunGit("switch", "--create", "props")
	alice.runCausal("lock", harbor)
	alice.submitFiles(map[string]string{harbor: "opaque v1", pier: "opaque pier"})
	bob := s.joinBobAskingAboutRelated()
	bob.runCausal("lock", "--with-related", harbor)
	bob.WriteFile(pier, "painted pier")

	require.Contains(t, bob.runCausal("unlock", harbor), "Kept, because")
	bob.runCausal("lock", "--without-related", pier)
	bob.runCausal("submit", "-m", "Paint the pier")

	s.expectChangedPaths(mainTip, pier)
}

func TestStatusPredictsThatAnEditOfASidecarPublishesTheCarry(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "--create", "props")
	alice.edit(harbor, "unfinished")
	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harborMeta, bob.ReadFile(harborMeta)+"serializedVersion: 13\n")

	var result status.Result
	bob.readJSON(&result, "status")
	bob.runCausal("submit", "-m", "Import the harbor")

	require.Len(t, result.Taken, 1)
	require.True(t, result.Taken[0].IsPublished)
	s.expectPushed("main", harbor, "unfinished")
}

func TestSubmitRefusesABinaryFileThatARemovedAttributeHasConverted(t *testing.T) {
	t.Parallel()
	for attribute, content := range map[string]string{
		"ident":                          "\x00\x01 $Id: 0123 exporter $ \x00",
		"working-tree-encoding=UTF-16LE": "a\x00\x00\x00b\x00",
	} {
		t.Run(attribute, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.WriteFile(".git/info/attributes", "*.dat "+attribute+"\n")
			alice.WriteFile("Table.dat", content)
			// Git reads a file again if it is as new as the index.
			require.NoError(t, os.Chtimes(alice.GetPath("Table.dat"), time.Time{}, time.Unix(1e9, 0)))
			alice.Run("sh", "-c", "git config causal.readOnly false && git add Table.dat && git commit -m Table && rm .git/info/attributes")

			alice.expectUnsafeToPush("Table.dat")
			alice.runCure(alice.expectRefusal(exitLocalEdits, "submit"))

			s.expectPushed("main", "Table.dat", content)
		})
	}
}

func TestStatusFindsConflictMarkersOfAnyLength(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.WriteFile(notes, "<<<<<<<< HEAD\nours\n========\ntheirs\n>>>>>>>> other\n")

	alice.expectUnsafeToPush(notes)
}

func TestScanEndsWithAStagedNameThatStartsWithABackslash(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.WriteFile(`\temp\log.txt`, "log\n")
	alice.RunGit("add", "--all")

	alice.Run(testcluster.RequireProgram(t, "timeout", "apt-get install coreutils"), "--signal=KILL", "120", "git-causal", "unlock", harbor)
}

func TestSubmitMergesARevertWithAnUnrelatedLineAtItsPosition(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.CommitFile(notes, seededNotes+"debug\n")
	alice.CommitFile(notes, seededNotes)
	bob.submitFiles(map[string]string{notes: seededNotes + "bob\n"})

	alice.runCausal("submit")

	s.expectPushed("main", notes, seededNotes+"bob\n")
}

func TestSubmitDropsNoRevertAfterALaterChangeOfThePickedFile(t *testing.T) {
	t.Parallel()
	for path, command := range map[string]string{"renamed.txt": "git mv notes.txt renamed.txt", notes: "sed -i s/two/bob/ notes.txt"} {
		t.Run(command, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), s.join("bob", "a")
			alice.CommitFile(notes, cheatNotes)
			alice.CommitFile(notes, seededNotes)
			bob.CommitFile(notes, cheatNotes)
			bob.Run("sh", "-c", command+" && git commit --all -m Later && git push")

			refusal := alice.RunExpectingFailure("would drop your revert", "git", "causal", "submit")

			if path == notes { // Adjacent lines conflict, as in Git.
				alice.RunExpectingFailure("CONFLICT", "sh", "-c", listCures(refusal)[0])
				return
			}
			alice.runCure(refusal)
			s.expectPushed("main", path, seededNotes)
		})
	}
}

func TestOneTextFileWithTheVersionOfAnotherRefNeedsNoConfirmation(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.RunGit("tag", "old")
	alice.CommitFile(readme, "edited\n")
	alice.CommitFile(notes, "edited\n")
	alice.RunGit("switch", "--create", "other")
	alice.CommitFile("Code/__init__.py", "")
	alice.CommitFile(pier, "pier v0")
	alice.RunGit("switch", "main")
	alice.WriteFile(readme, "maps\n")
	alice.WriteFile("Code/__init__.py", "")

	alice.runCausal("submit", "-m", "Undo an edit")

	s.expectPushed("main", readme, "maps\n")
}

func TestSubmitAsksAboutOneTextFileBeforeTheFileAtWhichASwitchFailed(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.RunGit("switch", "--create", "wip")
	alice.CommitFile(notes, "private\n")
	alice.CommitFile("z.slow", "large\n")
	alice.RunGit("switch", "main")
	alice.failSwitchToWIP()

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))

	alice.expectChanges()
}

func TestSubmitOfAllChangesPushesTheDeleteThatAHookMakes(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	testcluster.WriteProgram(t, alice.GetPath(".git/hooks/pre-commit"), "#!/bin/sh\ngit rm --quiet "+readme+"\n")
	alice.WriteFile(notes, "edited\n")

	require.Contains(t, alice.runCausal("submit", "-m", "Edit"), "Deleted 1 file: "+readme)
}
