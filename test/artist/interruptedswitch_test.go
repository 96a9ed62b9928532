package artist_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// killAfterIndexWrite runs a Git command, and kills it after it has written the index and before it moves HEAD.
func (a artist) killAfterIndexWrite(arguments ...string) {
	a.t.Helper()
	hooksDirectory, head := a.t.TempDir(), a.GetRevision("HEAD")
	require.NoError(a.t, os.WriteFile(hooksDirectory+"/post-index-change", []byte("#!/bin/sh\ntest $1 = 0 || kill -9 $PPID\n"), 0o700))
	_, err := a.TryRun("git", append([]string{"-c", "core.hooksPath=" + hooksDirectory}, arguments...)...)
	require.ErrorContains(a.t, err, "killed")
	require.Equal(a.t, head, a.GetRevision("HEAD"))
}

func TestSubmitRefusesASwitchThatWroteTheIndexButNotHead(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		const exportPath = "Tools/export.txt"
		alice := s.joinWithClone("alice", "a")
		alice.RunGit("branch", "old")
		alice.CommitFile(exportPath, "export\n")
		alice.CommitFile(notes, "newer notes\n")
		alice.RunGit("rm", readme)
		alice.edit(harbor, "harbor v1")
		alice.runCausal("submit", "-m", "Remove the readme")
		alice.runCausal("lock", harbor)
		alice.killAfterIndexWrite("switch", "old")
		alice.WriteFile(harbor, "harbor v2")
		alice.Run("sh", "-c", command)
		oldTip := alice.fetchMain()

		alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Light the harbor"))

		alice.runCausal("submit", "-m", "Light the harbor")
		alice.expectOnlyChangeOnMain(oldTip, harbor)
		s.expectPushed("main", harbor, "harbor v2")
	}, "true", "git branch -D old", "git add --all")
}

func TestStagedFilesOfAnInterruptedSwitchAreSubmittedOnceConfirmed(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(notes, "newer notes\n")
	alice.RunGit("push")
	alice.killAfterIndexWrite("switch", "--detach", "HEAD~")

	alice.Run("sh", "-c", listCures(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Notes"))[1])

	s.expectPushed("main", notes, seededNotes)
}

func TestDeliberatelyStagedVersionsOfAnotherCommitNeedNoConfirmation(t *testing.T) {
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
		"git revert --no-edit HEAD && git branch undo && git reset --soft HEAD~")
}

func TestSubmitRefusesOlderVersionsWithoutAMissingOrTruncatedFile(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(notes, "newer notes\n")
	alice.CommitFile(readme, "newer readme\n")
	alice.RunGit("push")
	// A switch that is killed between two files leaves the same state.
	alice.RunGit("restore", "--source=HEAD~2", ".")
	alice.WriteFile("other.txt", "other\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Add another file"))

	alice.expectChanges("?? other.txt")
}

func TestAdviceUndoesAnInterruptedSwitchThatChangedModesAndFileTypes(t *testing.T) {
	t.Parallel()
	for name, interruptSwitch := range map[string]func(artist){
		"before the index": func(a artist) { a.killAfterIndexWrite("switch", "old"); a.RunGit("reset") },
		"after the index":  func(a artist) { a.killAfterIndexWrite("switch", "old") },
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
