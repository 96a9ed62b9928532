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

// submitBehindTheTip commits a new file and an edit of notes, which the server merges. alice does not pull that merge.
func submitBehindTheTip(s *studio) (alice, bob artist) {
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

func TestRevertOfACherryPickedAssetLands(t *testing.T) {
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
		bob.Run("sh", "-c", "git fetch && git cherry-pick origin/review && git push -o land")
		alice.RunGit("restore", "--source", "HEAD~", harbor, notes)
		alice.RunGit("commit", "--all", "--message", "Keep only the fix")

		if command == stockSubmit {
			alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", command))
			alice.Run("sh", "-c", command)
			expectedNotes = strings.Replace(expectedNotes, "one", "cheat", 1) // The user's own merge of text is that of Git.
		} else {
			alice.runCure(alice.RunExpectingFailure("would drop your revert", "sh", "-c", command))
		}

		bob.RunGit("pull")
		bob.expectFile(harbor, "harbor v0")
		bob.expectFile(notes, expectedNotes)
		bob.expectFile("fix.txt", "fix\n")
	}, stockSubmit, causalSubmit)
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
	s := newStudio(t)
	alice, bob := submitBehindTheTip(s)
	alice.Run("sh", "-c", "git rm cheats.txt && git commit --amend -m 'Without cheats'")

	alice.RunExpectingFailure(notes+" also changed on branch main", "sh", "-c", stockSubmit)
	alice.submitAsFollowUp()

	bob.RunGit("pull")
	require.NoFileExists(t, bob.GetPath(cheatsPath))
	require.Contains(t, bob.ReadFile(notes), "cheat")
}

// submitAsFollowUp expects the question about a rewritten commit, and adds the result as a new commit.
func (a artist) submitAsFollowUp() {
	a.t.Helper()
	cures := listCures(a.RunExpectingFailure("git reset --soft", "sh", "-c", causalSubmit))
	a.Run("sh", "-c", cures[len(cures)-1])
}

func TestAmendThatSharesNoFileWithAStockSubmitCanKeepBoth(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile(cheatsPath, "on\n")
	alice.Run("sh", "-c", stockSubmit+" && git mv cheats.txt other.txt && git commit --amend --no-edit")

	alice.runCure(alice.RunExpectingFailure("You have rewritten or dropped pushed commits", "sh", "-c", causalSubmit))

	s.expectPushed("main", cheatsPath, "on\n")
	s.expectPushed("main", "other.txt", "on\n")
}

func TestStockPullKeepsTheRevertOfASubmit(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitBehindTheTip(s)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete")
		expectedNotes := strings.Replace(seededNotes, "seven", "bob", 1)
		bob.CommitFile(notes, expectedNotes)
		bob.RunGit("push")
		alice.RunGit("pull", "--no-rebase")
		alice.CommitFile("later.txt", "later\n")

		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(cheatsPath))
		bob.expectFile(notes, expectedNotes)
		bob.expectFile("later.txt", "later\n")
	}, stockSubmit, causalSubmit, "git push")
}

func TestStockPullReportsTheConflictOfARevertWithALaterEditOfTheSubmit(t *testing.T) {
	alice, bob := submitBehindTheTip(newStudio(t))
	bob.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete && git push")
	alice.CommitFile(cheatsPath, "more\n")

	alice.RunExpectingFailure("CONFLICT (modify/delete): "+cheatsPath, "git", "pull", "--no-rebase")
}

func TestMergeShowsTheConflictOfARevertWithALaterEditOfTheSubmit(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitBehindTheTip(s)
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
	alice, bob := submitBehindTheTip(s)
	alice.Run("sh", "-c", "git switch --create props && git push --set-upstream origin props")
	bob.Run("sh", "-c", "git revert --no-edit -m 1 HEAD && git push")

	alice.runCausal("merge", "main")

	alice.expectFile(notes, seededNotes)
	require.NoFileExists(t, alice.GetPath(cheatsPath))
}

func TestSubmitWithAMergeKeepsTheDeleteOfAnAssetThatAnEarlierSubmitAdded(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitBehindTheTip(s)
		alice.CommitFile(port, "port v1")
		alice.Run("sh", "-c", stockSubmit)
		alice.RunGit("lfs", "lock", port)
		alice.Run("sh", "-c", "git switch --create topic && git rm "+port+" && git commit -m Delete && git switch main && git merge --no-ff topic")

		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(port))
	}, stockSubmit, causalSubmit)
}

func TestSubmitInACutOffOfficeMergesLinesAndKeepsItsCommitWithAnEqualChange(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob := s.joinWithClone("alice", "b"), s.join("bob", "b")
	alice.limitToReplica(s, "b")
	s.cluster.Partition("b")
	s.cluster.WaitForQuorumLoss("b")
	bob.CommitFile(notes, strings.NewReplacer("one", "fix", "four", "bob").Replace(seededNotes))
	bob.RunGit("push")

	submitted := alice.CommitFile(notes, strings.NewReplacer("one", "fix", "seven", "alice").Replace(seededNotes))
	require.Contains(t, alice.runCausal("submit"), "provisional")

	require.Equal(t, submitted, alice.GetRevision("origin/main^2"))
	alice.expectFile(notes, "fix\ntwo\nthree\nbob\nfive\nsix\nalice\n")
}
