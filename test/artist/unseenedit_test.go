package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditOfAnUnseenVersionNeedsOverwrite(t *testing.T) {
	t.Parallel()
	const save = "mkdir -p Props && rm -f " + crate + " && printf unrelated >" + crate
	for name, command := range map[string]string{
		"placeholder":           save,
		"placeholder staged":    save + " && git add --all",
		"placeholder committed": save + " && git commit --all -m Save",
		"placeholder stashed":   save + " && git stash && git stash pop",
		"sparse":                save,
		"sparse committed":      save + " && git add --sparse --all && git commit -m Save",
		"sparse added later":    save + " && git sparse-checkout add Props",
	} {
		for adviceIndex, expected := range []string{"crate v1 edited", "unrelated"} {
			t.Run(fmt.Sprint(name, " advice ", adviceIndex), func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
				alice.edit(crate, "crate v1")
				if strings.HasPrefix(name, "sparse") {
					bob.enter("..").runCausal("clone", "--dir", "Maps", studio.GetURL("a"), "sparse")
					bob = bob.enter("../sparse")
				} else {
					bob.runCausal("setup")
					bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
				}
				bob.RunGit("lfs", "lock", crate)
				bob.Run("sh", "-c", command)

				require.Contains(t, bob.runCausal("status"), "lacks the file's content")
				refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add a crate")
				bob.Run("sh", "-c", listCures(refusal)[adviceIndex])

				if adviceIndex == 0 {
					studio.expectPushed(bob.RunGit("branch", "--list", "--format=%(refname:short)", "rescue/*"), crate, "unrelated")
					if strings.HasPrefix(name, "sparse") {
						bob.RunGit("sparse-checkout", "add", "Props")
					}
					bob.edit(crate, bob.ReadFile(crate)+" edited")
				}
				studio.expectPushed("main", crate, expected)
			})
		}
	}
}

func TestLockReplacesAPlaceholderInAFullClone(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.runCausal("setup")
	alice.edit(harbor, "harbor v1")
	bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")

	bob.runCausal("lock", harbor)

	bob.expectFile(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
}

func TestStockPushRefusesASaveOverAPlaceholder(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.saveOverPlaceholder(bob)
	bob.RunGit("commit", "-m", "Add a crate")
	bob.RunGit("switch", "--create", "other", "HEAD~")

	bob.runCure(bob.RunExpectingFailure("lacks the content", "git", "push", "origin", "main"))

	bob.RunGit("push", "origin", "main")
	require.Equal(t, "unrelated", bob.readRescued(crate))
	s.expectPushed("main", crate, "crate v1")
}

func TestAmendedSaveOverAPlaceholderIsRefusedAfterASwitch(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.join("alice", "a").edit(crate, "crate v1")
	bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
	bob.RunGit("lfs", "lock", crate)
	bob.CommitFile(crate, "first save")
	bob.WriteFile(crate, "second save")
	bob.RunGit("commit", "--all", "--amend", "--no-edit")
	bob.RunGit("switch", "--create", "other", "HEAD~")
	bob.expectFile(crate, "crate v1")
	bob.RunGit("switch", "main")

	refusal := bob.expectRefusal(exitLocalEdits, "submit")

	s.expectPushed("main", crate, "crate v1")
	bob.runCure(refusal)
	require.Equal(t, "second save", bob.readRescued(crate))
	bob.edit(crate, bob.ReadFile(crate)+" edited")
	s.expectPushed("main", crate, "crate v1 edited")
}

func TestSaveOverAPlaceholderIsRefusedInAnotherWorktree(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	s.saveOverPlaceholder(bob)
	bob.RunGit("commit", "-m", "Add a crate")
	bob.RunGit("switch", "--create", "other", "HEAD~")
	bob.RunGit("worktree", "add", "../linked", "main")
	bob = bob.enter("../linked")
	bob.runCausal("lock", "--move", crate)

	bob.RunExpectingFailure("lacks the content", "git", "push")
	bob.runCure(bob.RunExpectingFailure("lacks the content", "git", "causal", "submit"))

	require.Equal(t, "unrelated", bob.readRescued(crate))
	bob.edit(crate, bob.ReadFile(crate)+" edited")
	s.expectPushed("main", crate, "crate v1 edited")
}

const logoPath = "logo.bin"

// pullOverEditedBinary returns a clone whose pull has conflicted at logoPath, which has no attribute and an uncommitted edit.
func pullOverEditedBinary(s *studio) artist {
	alice := s.join("alice", "a")
	alice.CommitFile(logoPath, "\x00v0")
	alice.RunGit("push")
	bob := s.joinWithClone("bob", "a")
	alice.edit(logoPath, "\x00v1")
	alice.edit(logoPath, "\x00v2")
	bob.CommitFile(logoPath, "\x00v1")
	bob.WriteFile(logoPath, "\x00an edit of v1")
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	return bob
}

func TestEditFromBeforeAConflictIsNoResolution(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"git push", causalSubmit} {
		for adviceIndex, expected := range []string{"\x00v2", "\x00an edit of v1"} {
			t.Run(fmt.Sprint(command, " advice ", adviceIndex), func(t *testing.T) {
				s := newStudio(t)
				bob := pullOverEditedBinary(s)
				bob.RunGit("commit", "--all", "--no-edit")
				bob.RunGit("lfs", "lock", logoPath)

				bob.Run("sh", "-c", listCures(bob.RunExpectingFailure("lacks the content", "sh", "-c", command))[adviceIndex])

				if adviceIndex == 0 {
					require.Equal(t, "\x00an edit of v1", bob.readRescued(logoPath))
					bob.Run("sh", "-c", command)
				}
				bob.expectFile(logoPath, expected)
				s.expectPushed("main", logoPath, expected)
			})
		}
	}
}

func TestSaveAfterAConflictIsAResolution(t *testing.T) {
	s := newStudio(t)
	bob := pullOverEditedBinary(s)
	bob.WriteFile(logoPath, "\x00both edits")
	bob.runCausal("status")
	bob.RunGit("commit", "--all", "--no-edit")
	bob.RunGit("lfs", "lock", logoPath)

	bob.RunGit("push")

	s.expectPushed("main", logoPath, "\x00both edits")
}

func TestSaveOverAMovedPlaceholderIsRefused(t *testing.T) {
	const box = "Props/Box.uasset"
	const move, save = "git mv " + crate + " " + box, "printf unrelated >"
	runForEachCommand(t, func(s *studio, command string) {
		bob := s.joinWithClone("bob", "a")
		s.join("alice", "a").edit(crate, "crate v1")
		bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
		bob.RunGit("lfs", "lock", crate)
		bob.Run("sh", "-c", command)

		bob.runCure(bob.RunExpectingFailure("lacks the content", "git", "causal", "submit", "-m", "Move"))

		require.Equal(s.t, "unrelated", bob.readRescued(box))
		bob.expectChanges()
		bob.expectFile(crate, "crate v1")
		bob.Run("sh", "-c", "cp "+crate+" "+box+" && printf ' edited' >>"+box+" && git rm "+crate)
		bob.runCausal("submit", "-m", "Move")
		s.expectPushed("main", box, "crate v1 edited")
	}, move+" && "+save+box, move+" && "+save+box+" && git commit --all -m Save", save+crate+" && git add --all && "+move)
}

func TestMovedPlaceholderIsReportedAndReplaced(t *testing.T) {
	const box = "Props/Box.uasset"
	runForEachCommand(t, func(s *studio, commands string) {
		moveCommand, replaceCommand, _ := strings.Cut(commands, ", ")
		bob := s.joinWithClone("bob", "a")
		s.join("alice", "a").edit(crate, "crate v1")
		bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
		bob.RunGit("lfs", "lock", crate)
		bob.Run("sh", "-c", moveCommand+" "+crate+" "+box)
		require.Contains(s.t, bob.runCausal("status", box), "placeholder")

		bob.runCausal(strings.Fields(replaceCommand)...)

		bob.WriteFile(box, bob.ReadFile(box)+" edited")
		bob.runCausal("submit", "-m", "Move", crate, box)
		s.expectPushed("main", box, "crate v1 edited")
	}, "git mv, download", "git mv, lock "+box, "mv, download", "mv, lock "+box)
}

func TestSaveOverAPlaceholderIsRefusedAfterItsWorktreeIsRemoved(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "--detach")
	bob.RunGit("worktree", "add", "../linked", "main")
	linked := bob.enter("../linked")
	s.saveOverPlaceholder(linked)
	linked.RunGit("commit", "-m", "Add a crate")
	bob.RunGit("worktree", "remove", "../linked")
	// Git reuses the name of the removed worktree's directory.
	bob.RunGit("worktree", "add", "../linked", "main")
	linked.runCausal("lock", "--move", crate)

	linked.RunExpectingFailure("lacks the content", "git", "push")
	linked.runCure(linked.RunExpectingFailure("lacks the content", "git", "causal", "submit"))

	require.Equal(t, "unrelated", linked.readRescued(crate))
	linked.edit(crate, linked.ReadFile(crate)+" edited")
	s.expectPushed("main", crate, "crate v1 edited")
}

// The sync's fetch brings the small blob of readme, which alone would suggest that the user has seen it.
func TestStagedSaveOverASmallOmittedFileIsUnseenAfterASync(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithCloneOptions("alice", "--dir", "Props"), s.join("bob", "a")
	bob.CommitFile(readme, "by bob\n")
	bob.edit(crate, "crate v1")
	alice.runCausal("lock", "--sync", crate)
	alice.WriteFile(readme, "by alice\n")
	alice.RunGit("add", "--sparse", readme)

	require.Contains(t, alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit"), "--overwrite-unseen")
}
