package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// landAsSquash has bob squash alice's branch props into main. The branch's last commit adds cheatsPath and edits notes.
func landAsSquash(s *studio) (alice, bob artist) {
	alice, bob = s.join("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile("feature.txt", "feature\n")
	alice.WriteFile(notes, cheatNotes)
	alice.RunGit("add", notes)
	alice.CommitFile(cheatsPath, "on\n")
	alice.RunGit("push", "-u", "origin", "props")
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.Run("sh", "-c", "git fetch && git merge --squash origin/props && git commit -m Squash && git push")
	return alice, bob
}

func TestMergeConflictsIfOneSideHasRevertedASquashedChange(t *testing.T) {
	runForEachCommand(t, func(s *studio, branches string) {
		alice, bob := landAsSquash(s)
		revertedBranch, sourceBranch, _ := strings.Cut(branches, " ")
		reverter := map[string]artist{"props": alice, "main": bob}[revertedBranch]
		merger := map[string]artist{"props": bob, "main": alice}[sourceBranch]
		reverter.RunGit("revert", "--no-edit", "origin/props")
		reverter.CommitFile("later.txt", "later\n")
		reverter.RunGit("push")

		refusal := merger.RunExpectingFailure("these text files have conflicts", "git", "causal", "merge", sourceBranch)

		require.Equal(s.t, cheatsPath+"\n"+notes, merger.RunGit("diff", "--name-only", "--diff-filter=U"))
		expectedConflict := "HEAD\none\n=======\ncheat\n"
		if revertedBranch == sourceBranch {
			expectedConflict = "HEAD\ncheat\n=======\none\n"
		}
		require.Contains(s.t, merger.ReadFile(notes), expectedConflict)
		merger.WriteFile(notes, seededNotes+"bob\n")
		merger.Run("rm", cheatsPath)
		merger.runCure(refusal)
		targetBranch := merger.RunGit("branch", "--show-current")
		s.expectPushed(targetBranch, notes, seededNotes+"bob\n")
		s.expectPushed(targetBranch, "later.txt", "later\n")
		require.Empty(s.t, merger.RunGit("ls-tree", "origin/"+targetBranch, cheatsPath))
	}, "props props", "props main", "main props", "main main")
}

func TestMergeAfterASquashAndFurtherEditsHasNoConflict(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	editedNotes := strings.Replace(cheatNotes, "four", "alice", 1)
	alice.CommitFile(notes, editedNotes)
	alice.RunGit("push")

	bob.Run("sh", "-c", "git causal merge props && "+causalSubmit)

	s.expectPushed("main", notes, editedNotes+"bob\n")
}

func TestPullWithTwoMergeBasesThatDropsARevertIsRefused(t *testing.T) {
	runForEachCommand(t, func(s *studio, sidePath string) {
		carol := s.join("carol", "a")
		carol.CommitFile("other.txt", seededNotes)
		carol.RunGit("push")
		for _, word := range []string{"four", "seven"} {
			carol.RunGit("switch", "--create", word, "main")
			carol.CommitFile(sidePath, strings.Replace(seededNotes, word, "carol", 1))
			carol.RunGit("push", "origin", word)
		}
		alice, bob := s.join("alice", "a"), s.join("bob", "a")
		bob.CommitFile("bob.txt", "bob\n")
		bob.RunGit("push")
		alice.CommitFile(notes, cheatNotes)
		const mergeSides = "git merge --no-edit origin/four && git merge --no-edit origin/seven"
		alice.Run("sh", "-c", stockSubmit+" && "+revertHead+" && "+mergeSides)
		expectedNotes := alice.ReadFile(notes)
		bob.Run("sh", "-c", "git pull && "+mergeSides+" && git push")
		alice.RunGit("pull", "--no-rebase")
		require.Len(s.t, strings.Fields(alice.RunGit("merge-base", "--all", "HEAD^1", "HEAD^2")), 2)

		alice.runCure(alice.RunExpectingFailure("that was undone", "git", "push"))
		alice.RunGit("push")

		s.expectPushed("main", notes, expectedNotes)
	}, "other.txt", notes)
}

func TestPullStopsBeforeItDropsTheRevertOfACherryPickedCommit(t *testing.T) {
	runForEachCommand(t, func(s *studio, choice string) {
		alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
		alice.CommitFile(cheatsPath, "on\n")
		alice.RunGit("push", "origin", "HEAD:refs/heads/review")
		bob.CommitFile("bob.txt", "bob\n")
		bob.Run("sh", "-c", "git fetch && git cherry-pick origin/review && git push")
		alice.Run("sh", "-c", revertHead)

		cures := listCures(alice.RunExpectingFailure("brings it back", "git", "pull", "--no-rebase"))
		alice.Run("sh", "-c", map[string]string{"merge again": cures[0], "finish": cures[1]}[choice]+" && git push")

		bob.RunGit("pull")
		require.Equal(s.t, choice == "finish", bob.isTracked(cheatsPath))
	}, "merge again", "finish")
}

func TestStockMergeStopsBeforeItDropsTheRevertOfASquashedChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := landAsSquash(s)
	alice.Run("sh", "-c", revertHead+" && git push")

	cures := listCures(bob.RunExpectingFailure("brings it back", "git", "pull", "--no-rebase", "origin", "props"))
	refusal := bob.RunExpectingFailure("these text files have conflicts", "sh", "-c", cures[0])
	bob.WriteFile(notes, seededNotes+"bob\n")
	bob.Run("rm", cheatsPath)
	bob.runCure(refusal)

	s.expectPushed("main", notes, seededNotes+"bob\n")
	require.False(t, bob.isTracked(cheatsPath))
}
