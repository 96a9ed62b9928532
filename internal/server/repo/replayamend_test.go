package repo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// amendCommit runs "git commit --amend" with arguments, at a later time than the commit's.
func amendCommit(clone *testcluster.Shell, arguments string) {
	clone.Run("sh", "-c", `GIT_COMMITTER_DATE="$(($(git log -1 --format=%ct) + 5)) +0000" git commit --amend `+arguments)
}

// rebaseOntoMain runs "git pull --rebase" from remote, at a later time than the commit's.
func rebaseOntoMain(clone *testcluster.Shell, remote string) {
	clone.Run("sh", "-c", `GIT_COMMITTER_DATE="$(($(git log -1 --format=%ct) + 5)) +0000" git pull --rebase "$1" main`, "sh", remote)
}

func TestReplayDoesNotCombineACommitWithItsAmendFromAnotherOffice(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isAmendProvisional, isRebased bool }{
		"original is provisional":               {},
		"amend is provisional":                  {isAmendProvisional: true},
		"original is provisional, both rebased": {isRebased: true},
		"amend is provisional, both rebased":    {isAmendProvisional: true, isRebased: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPartitionableCluster(t)
			repository, _ := seedRepository(cluster)
			alice, bob := repository.Clone("alice", "c"), repository.Clone("bob", "c")
			if testCase.isRebased {
				alice.CommitFile("alice.txt", "alice\n")
				alice.RunGit("push")
			}
			cutOffReplicaC(cluster)
			committed := bob.CommitFile("removed.txt", "removed\n")
			bob.WriteFile("amended.txt", "amended\n")
			bob.Run("sh", "-c", "git rm removed.txt && git add amended.txt")
			amendCommit(bob, "--no-edit")
			provisional, provisionalPath := bob.GetRevision("HEAD"), "amended.txt"
			if !testCase.isAmendProvisional {
				committed, provisional, provisionalPath = provisional, committed, "removed.txt"
			}
			pushProvisionally(t, bob, provisional+":refs/for/main")
			bob.RunGit("push", repository.GetURL("a"), committed+":refs/for/main")

			healAndWaitForEmptyJournal(t, cluster)

			require.Contains(t, bob.RunGit("push", "origin", "HEAD:refs/heads/topic"), "another version of commit "+provisional[:12])
			bob.RunGit("fetch")
			require.NotContains(t, bob.RunGit("ls-tree", "origin/main"), provisionalPath)
		})
	}
}

func TestReplayLandsACommitThatAnotherOfficeHasWithAnotherMessage(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	bob := repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	bob.CommitFile("bob.txt", "bob\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	amendCommit(bob, "--message Reworded")
	bob.RunGit("push", repository.GetURL("a"), "HEAD:refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	require.NotContains(t, bob.RunGit("ls-remote", "origin"), "refs/diverged/")
}

func TestReplayLandsAMergeOfACommitWithItsAmend(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	bob := repository.Clone("bob", "c")
	bob.CommitFile("original.txt", "original\n")
	bob.RunGit("push")
	cluster.WaitForReplicas("a", "b", "c")
	alice := repository.Clone("alice", "a")
	cutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.WriteFile("amended.txt", "amended\n")
	bob.RunGit("add", "amended.txt")
	amendCommit(bob, "--no-edit")
	bob.RunGit("merge", "--no-edit", "origin/main")
	pushProvisionally(t, bob, "main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	require.Contains(t, bob.RunGit("ls-tree", "origin/main"), "amended.txt")
}

func TestReplayDoesNotCombineARebasedSubmitWithTheAmendOfItsCopy(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "c"), repository.Clone("bob", "c")
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	cutOffReplicaC(cluster)
	bob.CommitFile("removed.txt", "removed\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	bob.Run("sh", "-c", "git fetch && git reset --hard origin/main && git rm removed.txt && echo amended > amended.txt && git add amended.txt")
	amendCommit(bob, "--no-edit")
	bob.RunGit("push", repository.GetURL("a"), "HEAD:refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	require.NotContains(t, bob.RunGit("ls-tree", "origin/main"), "removed.txt")
	bob.Run("sh", "-c", listAdvisedCommands(waitForBobsDivergedRefs(t, repository, 1)[0])[0])
	require.NotContains(t, bob.RunGit("ls-remote", "origin"), "refs/diverged/")
	require.NoFileExists(t, bob.GetPath("removed.txt"))
}

func TestReplayDoesNotCombineACommitWithItsProvisionalRebasedAmend(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "c"), repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	pushProvisionally(t, alice, "main")
	bob.CommitFile("removed.txt", "removed\n")
	bob.RunGit("push", repository.GetURL("a"), "main")
	bob.Run("sh", "-c", "git rm removed.txt && echo amended > amended.txt && git add amended.txt")
	amendCommit(bob, "--no-edit")
	rebaseOntoMain(bob, "origin")
	pushProvisionally(t, bob, "main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	require.NotContains(t, bob.RunGit("ls-tree", "origin/main"), "amended.txt")
	require.Contains(t, waitForBobsDivergedRefs(t, repository, 1)[0].Cause, "another version of commit")
}

// replayCommitWithRebasedAmend returns the files of main after the replay of a commit whose rebased amend the majority has.
func replayCommitWithRebasedAmend(t *testing.T, amendArguments string) string {
	t.Helper()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.CommitFile("removed.txt", "removed\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	bob.Run("sh", "-c", "git rm removed.txt && echo amended > amended.txt && git add amended.txt")
	amendCommit(bob, amendArguments)
	rebaseOntoMain(bob, repository.GetURL("a"))
	bob.RunGit("push", repository.GetURL("a"), "HEAD:refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	files := bob.RunGit("ls-tree", "--name-only", "origin/main")
	require.Contains(t, files, "amended.txt")
	return files
}

func TestReplayDoesNotCombineACommitWithAnAmendRebasedOntoTheMajority(t *testing.T) {
	t.Parallel()
	require.NotContains(t, replayCommitWithRebasedAmend(t, "--no-edit"), "removed.txt")
}

func TestReplayLandsCommitsThatWereOnlyRebasedInAnotherOffice(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile(script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("push")
	bob.CommitFile(script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	// These two have one author time and one message.
	bob.CommitFile("first.txt", "first\n")
	bob.Run("sh", "-c", "echo second > second.txt && git add second.txt && git commit --reuse-message HEAD")
	bob.CommitFile("last.txt", "last\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	bob.RunGit("reset", "--hard", "HEAD~2")
	rebaseOntoMain(bob, repository.GetURL("a"))
	bob.RunGit("push", repository.GetURL("a"), "main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("pull")
	requireContent(t, bob, script, "one\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	requireContent(t, bob, "second.txt", "second\n")
	requireContent(t, bob, "last.txt", "last\n")
}

func TestKnownIssueReplayCombinesACommitWithItsRewordedAndRebasedAmend(t *testing.T) {
	t.Parallel()

	files := replayCommitWithRebasedAmend(t, "--message Reworded")

	testcluster.FailIfFixed(t, !strings.Contains(files, "removed.txt"), files)
}

func TestKnownIssueReplayTakesAnIndependentCommitOfTheSameSecondForAnAmend(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	commitSibling := func(path string) string {
		bob.Run("sh", "-c", `git reset --hard origin/main && echo "$1" > "$1" && git add "$1" &&
			GIT_AUTHOR_DATE="1700000000 +0000" GIT_COMMITTER_DATE="1700000000 +0000" git commit -m "$1"`, "sh", path)
		return bob.GetRevision("HEAD")
	}
	first, second := commitSibling("first.txt"), commitSibling("second.txt")
	cutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.RunGit("push", repository.GetURL("a"), first+":refs/for/main")
	pushProvisionally(t, bob, second+":refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	files := bob.RunGit("ls-tree", "--name-only", "origin/main")
	testcluster.FailIfFixed(t, strings.Contains(files, "second.txt"), files)
	diverged := waitForBobsDivergedRefs(t, repository, 1)[0]
	require.Contains(t, diverged.Cause, "another version of commit")
	bob.RunGit("reset", "--hard", "origin/main")
	bob.RunGit("pull", "--no-rebase", "--no-edit", "origin", diverged.Ref)
	bob.RunGit("push")
	carol := repository.Clone("carol", "c")
	requireContent(t, carol, "first.txt", "first.txt\n")
	requireContent(t, carol, "second.txt", "second.txt\n")
}
