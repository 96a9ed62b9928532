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
	alice, bob := submitBehindTheTip(s)
	alice.Run("sh", "-c", revertHead+" && "+stockSubmit)
	bob.Run("sh", "-c", "git pull && "+revertHead+" -m 1 && git push")

	alice.runCausal("merge")

	alice.expectFile(notes, cheatNotes)
	alice.expectFile(cheatsPath, "on\n")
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

func TestAdvisedUpdateKeepsACommitThatRepeatsALandedPatch(t *testing.T) {
	s := newStudio(t)
	alice, bob := submitBehindTheTip(s)
	alice.Run("sh", "-c", revertHead+" && "+stockSubmit+" && "+revertHead)
	bob.RunGit("pull")
	bob.CommitFile(notes, seededNotes+"bob\n")
	bob.RunGit("push")

	alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", stockSubmit))
	alice.Run("sh", "-c", stockSubmit)

	s.expectPushed("main", notes, cheatNotes+"bob\n")
}

func TestAmendOfAFastForwardedSubmitLandsByTheAdvice(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.WriteFile(notes, cheatNotes)
	alice.RunGit("add", notes)
	alice.CommitFile(cheatsPath, "on\n")
	alice.Run("sh", "-c", stockSubmit+" && git rm cheats.txt && git commit --amend --no-edit")

	alice.submitAsFollowUp()

	bob.RunGit("pull")
	require.NoFileExists(t, bob.GetPath(cheatsPath))
	bob.expectFile(notes, cheatNotes)
}

func TestSubmitKeepsACommitThatAnotherUserPickedAndReverted(t *testing.T) {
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

	alice.runCure(alice.RunExpectingFailure("also changed on branch main", "sh", "-c", stockSubmit))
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

func TestUnrelatedFileWithTheContentOfADeletedOneStays(t *testing.T) {
	alice, bob := submitBehindTheTip(newStudio(t))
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

	author.submitAsFollowUp()

	other.RunGit("pull")
	require.NoFileExists(other.t, other.GetPath("debug.txt"))
	other.expectFile("first.txt", "first\n")
	other.expectFile("second.txt", "second\n")
}

func TestSquashOfMergedCommitsRemovesAFileByTheAdvice(t *testing.T) {
	submitSquashWithoutAFile(submitBehindTheTip(newStudio(t)))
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

func TestSquashOfProvisionallyMergedCommitsRemovesAFileByTheAdvice(t *testing.T) {
	_, alice, bob := startCutOffOffice(t)
	submitSquashWithoutAFile(bob, alice)
}

func TestAmendOfAProvisionallyMergedSubmitLandsByTheAdvice(t *testing.T) {
	t.Parallel()
	for name, isReplayed := range map[string]bool{"before the replay": false, "after the replay": true} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob := startCutOffOffice(t)
			bob.runCausal("setup")
			bob.limitToReplica(s, "c")
			bob.amendProvisionalSubmit()
			if isReplayed {
				s.healAndWaitForReplay(bob, cheatsPath, "on")
			}

			bob.submitAsFollowUp()

			s.healAndWaitForReplay(bob, notes, "amended")
			alice.RunGit("pull")
			alice.expectFile(notes, "amended\n")
			require.NoFileExists(t, alice.GetPath(cheatsPath))
		})
	}
}
