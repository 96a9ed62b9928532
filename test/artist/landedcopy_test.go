package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	stockSubmit  = "git push origin HEAD:refs/for/main"
	causalSubmit = "git causal submit"
	cheatsPath   = "cheats.txt"
)

// runForEachCommand runs test in parallel with each of commands.
func runForEachCommand(t *testing.T, test func(s *studio, command string), commands ...string) {
	t.Parallel()
	for _, command := range commands {
		t.Run(command, func(t *testing.T) { test(newStudio(t), command) })
	}
}

// submitAsCopy commits a new file and an edit of notes, which the server rebases while alice's branch keeps the original.
func submitAsCopy(s *studio) (alice, bob artist) {
	alice, bob = s.join("alice", "a"), s.join("bob", "b")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")
	alice.WriteFile(notes, strings.Replace(seededNotes, "one", "cheat", 1))
	alice.RunGit("add", notes)
	alice.CommitFile(cheatsPath, "on\n")
	alice.Run("sh", "-c", stockSubmit)
	bob.RunGit("pull")
	return alice, bob
}

func TestRevertOfACherryPickedFileLands(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "b")
		alice.runCausal("lock", harbor)
		alice.WriteFile(harbor, "harbor v1")
		alice.WriteFile(notes, strings.Replace(seededNotes, "one", "cheat", 1))
		alice.RunGit("add", harbor, notes)
		alice.CommitFile("fix.txt", "fix\n")
		alice.RunGit("push", "origin", "HEAD:refs/heads/review")
		expectedNotes := strings.Replace(seededNotes, "seven", "bob", 1)
		bob.CommitFile(notes, expectedNotes)
		bob.Run("sh", "-c", "git fetch && git cherry-pick origin/review && git push")
		alice.RunGit("restore", "--source", "HEAD~", harbor, notes)
		alice.RunGit("commit", "--all", "--message", "Keep only the fix")

		if command == stockSubmit {
			alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", command))
		}
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		bob.expectFile(harbor, "harbor v0")
		bob.expectFile(notes, expectedNotes)
		bob.expectFile("fix.txt", "fix\n")
	}, stockSubmit, causalSubmit)
}

func TestRevertOfACherryPickConflictsWithItsLaterEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.CommitFile(notes, strings.Replace(seededNotes, "one", "cheat", 1))
	alice.Run("sh", "-c", "git push origin HEAD:refs/heads/review && git revert --no-edit HEAD")
	bob.Run("sh", "-c", "git fetch && git cherry-pick origin/review")
	bob.CommitFile(notes, strings.Replace(seededNotes, "one", "better cheat", 1))
	bob.RunGit("push")

	cures := listCures(alice.RunExpectingFailure("conflict with newer ones", "git", "causal", "submit"))
	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", cures[0])

	alice.WriteFile(notes, seededNotes)
	alice.runCure(refusal)
	s.expectPushed("main", notes, seededNotes)
}

func TestSubmittedDeleteOfARenamedFileIsRefused(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice := s.join("alice", "a")
		s.join("bob", "b").Run("sh", "-c", "git mv notes.txt renamed.txt && git commit -m Rename && git push")
		alice.Run("sh", "-c", "git rm notes.txt && git commit -m Delete")

		alice.RunExpectingFailure(".txt", "sh", "-c", command)

		require.Equal(s.t, "Delete", alice.RunGit("log", "-1", "--format=%s"))
	}, stockSubmit, causalSubmit)
}

func TestAmendOfASubmittedCommitLandsByTheAdvice(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit --amend -m 'Without cheats'")

		alice.runCure(alice.RunExpectingFailure("git reset --soft", "sh", "-c", command))
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(cheatsPath))
		require.Contains(s.t, bob.ReadFile(notes), "cheat")
	}, stockSubmit, causalSubmit)
}

func TestAmendThatSharesNoFileWithItsSubmittedCommitCanKeepBoth(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.WriteFile("other.txt", "other\n")
		alice.Run("sh", "-c", `git restore --source HEAD~ --staged --worktree . && git add other.txt &&
			GIT_COMMITTER_DATE="@$(($(date +%s) + 1))" git commit --amend --no-edit`)

		cures := listCures(alice.RunExpectingFailure("git reset --soft", "sh", "-c", command))
		alice.Run("sh", "-c", cures[1]+" && "+command)

		bob.RunGit("pull")
		bob.expectFile(cheatsPath, "on\n")
		bob.expectFile("other.txt", "other\n")
	}, stockSubmit, causalSubmit)
}

func TestPullThatDropsTheRevertOfASubmitIsRefusedAndCorrected(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete")
		expectedNotes := strings.Replace(seededNotes, "seven", "bob", 1)
		bob.CommitFile(notes, expectedNotes)
		bob.RunGit("push")
		alice.RunGit("pull", "--no-rebase")
		alice.CommitFile("later.txt", "later\n")

		alice.runCure(alice.RunExpectingFailure("that was undone", "sh", "-c", command))
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(cheatsPath))
		bob.expectFile(notes, expectedNotes)
		bob.expectFile("later.txt", "later\n")
	}, stockSubmit, causalSubmit, "git push")
}

func TestPullThatDropsARevertLandsWithOverwriteOrASecondRevert(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete && git pull --no-rebase && "+command)
		bob.RunGit("pull")
		require.Equal(s.t, alice.GetRevision("HEAD"), bob.GetRevision("HEAD"))
	}, "git push -o overwrite", "git rm cheats.txt && git commit -m Again && git push")
}

func TestPullThatHidesTheConflictOfARevertIsRefusedUntilTheUserDecides(t *testing.T) {
	const deleteCommand = "git rm cheats.txt && git commit -m Delete && git push"
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		bob.Run("sh", "-c", deleteCommand)
		alice.CommitFile(cheatsPath, "more\n")
		alice.RunGit("pull", "--no-rebase")

		alice.RunExpectingFailure("edited that change further", "git", "push")
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.Equal(s.t, command == deleteCommand, bob.RunGit("ls-files", cheatsPath) == "")
	}, deleteCommand, "git causal submit --overwrite")
}

func TestMergeShowsTheConflictOfARevertWithALaterEditOfItsCopy(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitAsCopy(s)
	alice.RunGit("revert", "--no-edit", "HEAD")
	bob.CommitFile(notes, strings.Replace(seededNotes, "one", "better cheat", 1))
	bob.RunGit("push")

	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "git", "causal", "merge")

	require.Contains(t, alice.ReadFile(notes), "one\n=======\nbetter cheat\n")
	alice.WriteFile(notes, "resolved\n")
	alice.runCure(refusal)
	bob.RunGit("pull")
	bob.expectFile(notes, "resolved\n")
	require.NoFileExists(t, bob.GetPath(cheatsPath))
}

func TestMergeOfTheTrunkKeepsItsRevertOfASubmitThatWasAlsoPushed(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitAsCopy(s)
	alice.Run("sh", "-c", "git switch --create props && git push --set-upstream origin props")
	bob.Run("sh", "-c", "git revert --no-edit HEAD && git push")

	alice.runCausal("merge", "main")

	alice.expectFile(notes, seededNotes)
	require.NoFileExists(t, alice.GetPath(cheatsPath))
}

func TestSubmitWithAMergeKeepsTheDeleteOfAnAssetThatLandedAsACopy(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.CommitFile(port, "port v1")
		alice.Run("sh", "-c", stockSubmit)
		alice.RunGit("lfs", "lock", port)
		alice.Run("sh", "-c", "git switch --create topic && git rm "+port+" && git commit -m Delete && git switch main && git merge --no-ff topic")

		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(port))
	}, stockSubmit, causalSubmit)
}

func TestSubmitInACutOffOfficeMergesLinesButDropsNoEqualChange(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob := s.joinWithClone("alice", "b"), s.join("bob", "b")
	alice.limitToReplica(s, "b")
	s.cluster.Partition("b")
	s.cluster.WaitForQuorumLoss("b")
	bob.CommitFile(notes, strings.NewReplacer("one", "fix", "four", "bob").Replace(seededNotes))
	bob.RunGit("push")

	alice.CommitFile(notes, strings.NewReplacer("one", "fix", "seven", "alice").Replace(seededNotes))
	require.Contains(t, alice.expectRefusal(exitRefused, "submit"), "already has the same change to "+notes)

	alice.RunGit("reset", "--hard", "HEAD~")
	alice.CommitFile(notes, strings.Replace(seededNotes, "seven", "alice", 1))
	alice.runCausal("submit")
	alice.expectFile(notes, "fix\ntwo\nthree\nbob\nfive\nsix\nalice\n")
}
