package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// killAfterIndexWrite runs a Git command, and kills it after it has written the index and before it moves HEAD.
func (a artist) killAfterIndexWrite(arguments ...string) {
	a.t.Helper()
	hooksDirectory, head := a.t.TempDir(), a.GetRevision("HEAD")
	testcluster.WriteProgram(a.t, hooksDirectory+"/post-index-change", "#!/bin/sh\ntest $1 = 0 || kill -9 $PPID\n")
	_, err := a.TryRun("git", append([]string{"-c", "core.hooksPath=" + hooksDirectory}, arguments...)...)
	require.ErrorContains(a.t, err, "killed")
	require.Equal(a.t, head, a.GetRevision("HEAD"))
}

// interruptWrite leaves the state of a git-causal command that was killed after it had installed the files of revision.
func (a artist) interruptWrite(revision string) {
	a.t.Helper()
	a.killAfterIndexWrite("switch", "--detach", revision)
	a.WriteFile(".git/causal-write.unfinished", a.RunGit("rev-parse", revision+"^{tree}")+"\n")
}

func TestVersionsOfAnotherCommitNeedNoConfirmation(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.joinWithClone("alice", "a")
		alice.RunGit("branch", "old")
		alice.edit(harbor, "harbor v1")
		alice.runCausal("lock", harbor)
		alice.Run("sh", "-c", command)

		alice.runCausal("submit", "-m", "Undo the edit")

		s.expectPushed("main", harbor, "harbor v0")
	},
		"git checkout old -- "+harbor,
		"git causal restore --overwrite old "+harbor,
		"git switch -c undo && git revert --no-edit HEAD && git switch main && git merge --squash undo",
		"git switch -c undo && git revert --no-edit HEAD && git switch main && git cherry-pick --no-commit undo",
		"git revert --no-edit HEAD && git branch undo && git reset --soft HEAD~",
		"git revert --no-edit HEAD && git commit --allow-empty -m Empty && git reset --soft HEAD~ && git reset --soft HEAD~",
		"git checkout old -- "+harbor+" && ! git commit --message=",
		"git checkout old -- "+harbor+" && git reset",
		"git checkout old -- "+harbor+" && git stash && git stash pop --index")
}

func TestStagedChangeThatAnUpdateHasPreservedNeedsNoConfirmation(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	bob.CommitFile(notes, "newer notes\n")
	bob.CommitFile("new.txt", "new\n")
	bob.RunGit("push", "origin", "HEAD~:main", "HEAD:refs/heads/side")
	alice.RunGit("fetch")
	alice.RunGit("checkout", "origin/side", "--", "new.txt")
	alice.runCausal("merge", "main")
	alice.expectFile(notes, "newer notes\n")

	alice.runCausal("submit", "-m", "Copy a file")

	s.expectPushed("main", "new.txt", "new\n")
}

func TestStagingThatUndoesTheBranchsFilesNeedsNoConfirmation(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.joinWithClone("alice", "a")
		alice.RunGit("branch", "old")
		alice.CommitFile("Source/a.txt", "a\n")
		alice.CommitFile("Source/b.txt", "b\n")
		alice.RunGit("push")
		alice.Run("sh", "-c", command)
		expectedTree := alice.Run("sh", "-c", "cp .git/index .git/copy && GIT_INDEX_FILE=.git/copy git write-tree")

		alice.runCausal("submit", "-m", "Reorganize")

		alice.fetchMain()
		require.Equal(alice.t, expectedTree, alice.RunGit("rev-parse", "origin/main^{tree}"))
	},
		"git mv Source Library",
		"git rm -r Source && echo c >c.txt && git add c.txt",
		"git rm -r --cached Source && echo Source >>.gitignore && git add .gitignore")
}

func TestConfirmationOfAnInterruptedSwitchKeepsTheSelectionAndOptions(t *testing.T) {
	t.Parallel()
	for arguments, expectedPaths := range map[string]string{
		"":       "Source/a.txt Source/own.txt other.txt",
		"--land": "Source/a.txt Source/own.txt other.txt",
		".":      "Source/a.txt Source/own.txt",
	} {
		t.Run(arguments, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.CommitFile("Source/a.txt", "older\n")
			alice.CommitFile("Source/a.txt", "newer\n")
			alice.RunGit("push")
			alice.runCausal("lock", harbor)
			alice.interruptWrite("HEAD~")
			alice.WriteFile("Source/own.txt", "own\n")
			alice.WriteFile("other.txt", "other\n")
			refusal := alice.RunExpectingFailure("interrupted switch", "sh", "-c", "cd Source && git causal submit --keep-locks -m 'My words' "+arguments)

			alice.Run("sh", "-c", "cd Source && "+listCures(refusal)[1])

			alice.fetchMain()
			published := alice.RunGit("log", "-1", "--format=%s", "--name-only", "origin/main")
			require.Equal(t, strings.Fields("My words "+expectedPaths), strings.Fields(published))
			require.Contains(t, alice.runCausal("locks"), harbor)
		})
	}
}

func TestAdviceForAnInterruptedSwitchDestroysNoFileOfTheUser(t *testing.T) {
	t.Parallel()
	for name, ownPath := range map[string]string{
		"file in a directory that was a file": "build/own.txt",
		"file that was a directory":           "Tools",
	} {
		t.Run(name, func(t *testing.T) {
			alice := newStudio(t).joinWithClone("alice", "a")
			alice.CommitFile("build/flags.txt", "flags\n")
			alice.RunGit("branch", "old")
			alice.Run("sh", "-c", "rm -r build && mkdir Tools && touch build Tools/a.txt && git add --all && git commit -m Build")
			alice.RunGit("reset", "--hard")
			alice.interruptWrite("old")
			if ownPath == "Tools" { // A staged delete below the user's file is not listed.
				alice.RunGit("reset")
			}
			alice.WriteFile(ownPath, "uncommitted\n")

			refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing")

			require.NotContains(t, refusal, "git restore")
			require.Contains(t, refusal, "would replace "+ownPath)
			alice.Run("mv", ownPath, t.TempDir())
			alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))
			alice.expectChanges()
		})
	}
}

func TestAdviceUndoesAnInterruptedSwitchThatChangedModesAndFileTypes(t *testing.T) {
	t.Parallel()
	for name, interruptSwitch := range map[string]func(artist){
		"before the index": func(a artist) { a.interruptWrite("old"); a.RunGit("reset") },
		"after the index":  func(a artist) { a.interruptWrite("old") },
	} {
		t.Run(name, func(t *testing.T) {
			alice := newStudio(t).joinWithClone("alice", "a")
			alice.CommitFile("run.sh", "true\n")
			alice.CommitFile("build/flags.txt", "flags\n")
			alice.RunGit("branch", "old")
			alice.Run("sh", "-c", "chmod +x run.sh && rm -r build && echo make >build && git add --all && git commit -m Build")
			alice.RunGit("reset", "--hard", "HEAD")
			interruptSwitch(alice)

			alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))

			alice.expectChanges()
		})
	}
}

func TestPlainEditsDownloadNoOlderTree(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.joinWithClone("alice", "a")
		alice.CommitFile(notes, "older notes\n")
		olderTree := alice.RunGit("rev-parse", "HEAD^{tree}")
		alice.CommitFile(notes, "newer notes\n")
		alice.RunGit("push")
		alice.RunGit("clone", "--filter=tree:0", alice.RunGit("remote", "get-url", "origin"), ".git/treeless")

		alice.Run("sh", "-c", "cd .git/treeless && echo edit | tee -a "+notes+" "+readme+" && "+command+" && git causal status")

		require.NotContains(alice.t, alice.RunGit("-C", ".git/treeless", "cat-file", "--batch-all-objects", "--batch-check"), olderTree)
	}, "true", "git add --all")
}

func TestInterruptedSwitchPublishesNoAssetOfAnotherBranch(t *testing.T) {
	runForEachCommand(t, func(studio *studio, command string) {
		s := addPropsBranch(studio)
		s.bob.RunGit("fetch", "origin", "props")
		s.bob.killAfterIndexWrite("switch", "--detach", "FETCH_HEAD")
		s.bob.WriteFile(notes, "bob's notes")

		s.bob.runCure(s.bob.RunExpectingFailure(unchosenAdvice, "sh", "-c", command))

		require.Equal(s.bob.t, s.mainTip, s.getTip("main"))
		s.bob.runCausal("submit")
		s.bob.expectOnlyChangeOnMain(s.mainTip, notes)
	}, "git add --all && git causal submit -m Notes", "git reset && git causal submit -m Notes")
}

func TestSidecarThatAnotherBranchHasAtTheNewPathIsTheUsersMove(t *testing.T) {
	s, alice, _ := joinWithSettings(t)
	alice.RunGit("branch", "earlier")
	alice.moveWithSidecar(harbor, bay)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.runCausal("lock", bay)
	alice.Run("mv", bay, harbor)
	alice.Run("mv", bayMeta, harborMeta)
	alice.WriteFile(harbor, "harbor v2")

	require.NotContains(t, alice.runCausal("status"), "git restore")
	alice.runCausal("submit", "-m", "Move it back")

	s.expectPushed("main", harbor, "harbor v2")
}

func TestAdviceForAnInterruptedWriteKeepsAnIgnoredFileAtADeletedPath(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.Run("sh", "-c", "touch local.cfg a.txt && git add --all && git commit -m Add && mkdir -p .git/info && echo local.cfg >>.git/info/exclude")
	alice.interruptWrite("HEAD~")
	alice.WriteFile("local.cfg", "uncommitted\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Nothing"))

	alice.expectFile("local.cfg", "uncommitted\n")
	require.FileExists(t, alice.GetPath("a.txt"))
}
