package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	revertHead = "git revert --no-edit HEAD"
	// advanceCommitterDate makes the committer time of later commands exceed the author time.
	advanceCommitterDate = `export GIT_COMMITTER_DATE="@$(($(date +%s) + 1))"`
)

var cheatNotes = strings.Replace(seededNotes, "one", "cheat", 1)

func TestMergeDoesNotRepeatALandedRevert(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitAsCopy(s)
	alice.Run("sh", "-c", revertHead+" && "+stockSubmit)
	bob.Run("sh", "-c", "git pull && "+revertHead+" && git push")

	alice.runCausal("merge")

	alice.expectFile(notes, cheatNotes)
	alice.expectFile(cheatsPath, "on\n")
}

func TestMergeConflictsIfARestoredFileWasIndependentlyRenamed(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.Run("sh", "-c", "git rm notes.txt && git commit -m Delete && "+revertHead)
	bob.Run("sh", "-c", "git mv notes.txt renamed.txt && git commit -m Rename && git push")

	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "git", "causal", "merge")
	alice.Run("rm", notes)
	alice.runCure(refusal)

	bob.RunGit("pull")
	require.NoFileExists(t, bob.GetPath(notes))
	bob.expectFile("renamed.txt", seededNotes)
}

func TestMergeConflictsIfAPushedRevertMeetsACherryPick(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.RunGit("switch", "--create", "feature")
	alice.CommitFile(notes, cheatNotes)
	alice.Run("sh", "-c", revertHead+" && git push --set-upstream origin feature")
	bob.Run("sh", "-c", "git fetch && git cherry-pick origin/feature~ && git push")

	cures := listCures(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", stockSubmit))
	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", cures[0])

	require.Contains(t, alice.ReadFile(notes), "HEAD\none\n=======\ncheat\n")
	alice.WriteFile(notes, seededNotes)
	alice.runCure(refusal)
	alice.Run("sh", "-c", stockSubmit)
	s.expectPushed("main", notes, seededNotes)
}

func TestMergeOfSeveralCommitsKeepsTheConflictOfAMergeDriver(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	bob.CommitFile(notes, "id\n"+seededNotes)
	bob.RunGit("push")
	alice.RunGit("config", "merge.unique.driver", `git merge-file %A %O %B && test -z "$(sort %A | uniq -d)"`)
	alice.CommitFile(".gitattributes", alice.ReadFile(".gitattributes")+"notes.txt merge=unique\n")
	alice.CommitFile(notes, seededNotes+"id\n")
	alice.CommitFile(notes, seededNotes+"id\nother\n")

	alice.RunExpectingFailure("these text files have conflicts: "+notes, "git", "causal", "merge")
}

func TestAdvisedRebaseKeepsACommitThatRepeatsALandedPatch(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitAsCopy(s)
	alice.Run("sh", "-c", revertHead+" && "+stockSubmit+" && "+revertHead)
	bob.RunGit("pull")
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.RunGit("push")

	alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", stockSubmit))
	alice.Run("sh", "-c", stockSubmit)

	s.expectPushed("main", notes, cheatNotes+"bob\n")
}

func TestAmendAdviceKeepsALaterCommitOfTheSubmit(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := submitAsCopy(s)
		alice.CommitFile("first.txt", "draft\n")
		alice.CommitFile("second.txt", "second\n")
		alice.Run("sh", "-c", stockSubmit+" && git switch --create first HEAD~")
		alice.WriteFile("first.txt", "final\n")
		alice.Run("sh", "-c", advanceCommitterDate+" && git commit --all --amend --no-edit && "+command)

		alice.runCure(alice.RunExpectingFailure("git reset --soft", "sh", "-c", stockSubmit))
		alice.Run("sh", "-c", stockSubmit)

		bob.RunGit("pull")
		bob.expectFile("first.txt", "final\n")
		bob.expectFile("second.txt", "second\n")
	}, "true", "git cherry-pick main")
}

func TestAmendOfAFastForwardedSubmitLandsByTheAdvice(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := s.join("alice", "a"), s.join("bob", "b")
		alice.WriteFile(notes, cheatNotes)
		alice.RunGit("add", notes)
		alice.CommitFile(cheatsPath, "on\n")
		alice.Run("sh", "-c", stockSubmit+" && "+advanceCommitterDate+" && git rm cheats.txt && git commit --amend --no-edit")

		alice.runCure(alice.RunExpectingFailure("git reset --soft", "sh", "-c", command))
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		require.NoFileExists(s.t, bob.GetPath(cheatsPath))
		bob.expectFile(notes, cheatNotes)
	}, stockSubmit, causalSubmit)
}

func TestPullThatDropsTheRevertOfAPushedSubmitIsRefused(t *testing.T) {
	const pushBackup = "git push origin HEAD:refs/heads/backup"
	runForEachCommand(t, func(s *studio, command string) {
		alice, _ := submitAsCopy(s)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete && "+pushBackup+" && git pull --no-rebase")

		alice.RunExpectingFailure("edit or delete the file", "sh", "-c", command)
		alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Again && "+command)
	}, stockSubmit, pushBackup)
}

func TestPullThatDropsTheDeleteOfARenamedCopyIsRefused(t *testing.T) {
	alice, bob := submitAsCopy(newStudio(t))
	bob.Run("sh", "-c", "git mv cheats.txt debug.txt && git commit -m Rename && git push")
	alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete && git pull --no-rebase")

	alice.RunExpectingFailure("debug.txt that was undone", "git", "push")
	alice.Run("sh", "-c", "git rm debug.txt && git commit -m Again && git push")
}

func TestMergeCorrectsADroppedRevertInACutOffOffice(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, _ := submitAsCopy(s)
	alice.Run("sh", "-c", revertHead+" && git pull --no-rebase")
	alice.limitToReplica(s, "a")
	s.cluster.Partition("a")
	s.cluster.WaitForQuorumLoss("a")

	alice.runCure(alice.RunExpectingFailure("that was undone", "git", "push"))
	alice.RunGit("push")

	require.NoFileExists(t, alice.GetPath(cheatsPath))
}

func TestSubmitOfAChangeAndItsRevertConflictsWithAnIndependentEqualChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.CommitFile(notes, cheatNotes)
	alice.Run("sh", "-c", revertHead)
	bob.CommitFile(notes, cheatNotes+"bob\n")
	bob.RunGit("push")

	cures := listCures(alice.RunExpectingFailure("conflict with newer ones", "git", "causal", "submit"))
	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", cures[0])
	alice.RunGit("checkout", "--theirs", notes)
	alice.runCure(refusal)

	s.expectPushed("main", notes, cheatNotes+"bob\n")
}

func TestRebuiltSubmitKeepsACommitThatAnotherUserPickedAndReverted(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.CommitFile(notes, cheatNotes)
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.RunGit("fetch", alice.Directory, "main")
	bob.Run("sh", "-c", "git cherry-pick FETCH_HEAD && "+revertHead+" && git push")

	alice.runCausal("submit")

	s.expectPushed("main", notes, cheatNotes+"bob\n")
}

func TestGitConflictWithAnIndependentIntermediateVersionIsKept(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		alice, bob := s.join("alice", "a"), s.join("bob", "b")
		alice.Run("sh", "-c", command+" && git commit --all -m Try")
		alice.CommitFile(notes, strings.Replace(seededNotes, "two", "alice", 1))
		bob.Run("sh", "-c", command+" && git commit --all -m Change && git push")

		cures := listCures(alice.RunExpectingFailure("conflict with newer ones", "git", "causal", "submit"))
		refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", cures[0])
		alice.WriteFile(notes, "resolved\n")
		alice.runCure(refusal)

		s.expectPushed("main", notes, "resolved\n")
	}, "sed -i s/one/cheat/ notes.txt", "git rm notes.txt")
}

func TestAdviceForAChangeAndItsRevertKeepsAnIndependentEqualChange(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.CommitFile(notes, cheatNotes)
	alice.Run("sh", "-c", revertHead)
	bob.CommitFile(notes, cheatNotes+"bob\n")
	bob.RunGit("push")

	cures := listCures(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", stockSubmit))
	refusal := alice.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", cures[0])
	alice.RunGit("checkout", "--theirs", notes)
	alice.runCure(refusal)
	alice.Run("sh", "-c", stockSubmit)

	s.expectPushed("main", notes, cheatNotes+"bob\n")
}

func TestAdviceForAnAmendKeepsTheAmendOfAnotherUser(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		const amendHead = advanceCommitterDate + " && git add . && git commit --amend --no-edit"
		alice, bob := s.join("alice", "a"), s.join("bob", "b")
		alice.CommitFile("feature.txt", "feature\n")
		bob.RunGit("pull", alice.Directory, "main")
		bob.WriteFile("fix.txt", "fix\n")
		bob.Run("sh", "-c", amendHead+" && git push")
		alice.WriteFile("manual.txt", "manual\n")
		alice.Run("sh", "-c", amendHead+" && git fetch")

		if command == stockSubmit {
			alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", command))
		}
		alice.Run("sh", "-c", command)

		bob.RunGit("pull")
		bob.expectFile("fix.txt", "fix\n")
		bob.expectFile("manual.txt", "manual\n")
	}, stockSubmit, causalSubmit)
}

func TestUnrelatedFileWithTheContentOfADeletedCopyIsNoLostRevert(t *testing.T) {
	alice, bob := submitAsCopy(newStudio(t))
	bob.CommitFile("sound.txt", "on\n")
	bob.RunGit("push")

	alice.Run("sh", "-c", "git rm cheats.txt && git commit -m Delete && git causal merge && "+causalSubmit)

	bob.RunGit("pull")
	require.NoFileExists(t, bob.GetPath(cheatsPath))
	bob.expectFile("sound.txt", "on\n")
}

// submitSquashWithoutAFile submits two commits of author, squashes them without a file of the second, and follows the advice.
func submitSquashWithoutAFile(author, other artist) {
	author.CommitFile("first.txt", "first\n")
	author.WriteFile("debug.txt", "debug\n")
	author.RunGit("add", "debug.txt")
	author.CommitFile("second.txt", "second\n")
	author.Run("sh", "-c", stockSubmit+" && git reset --soft HEAD~ && git rm --force debug.txt")
	author.Run("sh", "-c", advanceCommitterDate+" && git commit --amend --no-edit")

	cures := listCures(author.RunExpectingFailure("differs from them in debug.txt.", "sh", "-c", stockSubmit))
	author.Run("sh", "-c", cures[1]+" && "+stockSubmit)

	other.RunGit("pull")
	require.NoFileExists(other.t, other.GetPath("debug.txt"))
	other.expectFile("first.txt", "first\n")
	other.expectFile("second.txt", "second\n")
}

func TestSquashOfRebasedCommitsRemovesAFileByTheAdvice(t *testing.T) {
	submitSquashWithoutAFile(submitAsCopy(newStudio(t)))
}

func TestSquashOfFastForwardedCommitsRemovesAFileByTheAdvice(t *testing.T) {
	s := newStudio(t)
	submitSquashWithoutAFile(s.join("alice", "a"), s.join("bob", "a"))
}

// startCutOffOffice returns two clones of the cut-off replica c, which has a commit of alice that bob lacks.
func startCutOffOffice(t *testing.T) (s *studio, alice, bob artist) {
	t.Helper()
	s, alice = startStudioWithCutOffClone(t)
	alice.limitToReplica(s, "c")
	// Replica c may not have copied the LFS objects before the partition.
	bob = artist{s.Clone("bob", "c", "--config", "lfs.fetchexclude=*"), t}
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	return s, alice, bob
}

// amendProvisionalSubmit submits cheatsPath, and amends the commit so that it changes only notes.
func (a artist) amendProvisionalSubmit() {
	a.CommitFile(cheatsPath, "on\n")
	require.Contains(a.t, a.Run("sh", "-c", stockSubmit), "provisional")
	a.WriteFile(notes, "amended\n")
	a.Run("sh", "-c", advanceCommitterDate+" && git rm "+cheatsPath+" && git commit --all --amend --no-edit")
}

// healAndWaitForReplay heals the partition, and waits until main at replica a has path with expectedLine.
func (s *studio) healAndWaitForReplay(reader artist, path, expectedLine string) {
	s.cluster.Heal()
	testcluster.WaitUntil(s.t, "the replay", func() bool {
		content, err := reader.TryRun("sh", "-c", "git fetch --quiet "+s.GetURL("a")+" main 2>/dev/null && git show FETCH_HEAD:"+path)
		return err == nil && strings.TrimSpace(content) == expectedLine
	})
	s.cluster.WaitForReplicas("a", "b", "c")
}

func TestSquashOfProvisionallyRebasedCommitsRemovesAFileByTheAdvice(t *testing.T) {
	_, alice, bob := startCutOffOffice(t)
	submitSquashWithoutAFile(bob, alice)
}

func TestAmendOfAProvisionallyRebasedSubmitLandsByTheAdvice(t *testing.T) {
	t.Parallel()
	for name, isReplayed := range map[string]bool{"before the replay": false, "after the replay": true} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := startCutOffOffice(t)
			bob.amendProvisionalSubmit()
			if isReplayed {
				s.healAndWaitForReplay(bob, cheatsPath, "on")
			}

			bob.runCure(bob.RunExpectingFailure("already has the commit that you amended", "sh", "-c", stockSubmit))
			bob.Run("sh", "-c", stockSubmit)

			s.healAndWaitForReplay(bob, notes, "amended")
			alice.RunGit("pull")
			alice.expectFile(notes, "amended\n")
			require.NoFileExists(t, alice.GetPath(cheatsPath))
		})
	}
}
