package repo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	scriptWithFirstLineEdit = "one\n2\n3\n4\n5\n6\n7\n8\n9\n"
	scriptWithLastLineEdit  = "1\n2\n3\n4\n5\n6\n7\n8\nnine\n"
)

func TestReplayDoesNotCombineACommitWithItsAmendFromAnotherOffice(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isAmendProvisional bool
		target             string
	}{
		"original is a provisional push":   {target: "main"},
		"original is a provisional submit": {target: "refs/for/main"},
		"amend is a provisional submit":    {isAmendProvisional: true, target: "refs/for/main"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPartitionableCluster(t)
			repository, _ := seedRepository(cluster)
			alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
			cutOffReplicaC(cluster)
			alice.CommitFile("alice.txt", "alice\n")
			alice.RunGit("push")
			bob.WriteFile("removed.txt", "removed\n")
			bob.RunGit("add", "removed.txt")
			provisional, provisionalPath := bob.CommitFile(script, scriptWithFirstLineEdit), "removed.txt"
			bob.Run("sh", "-c", "git rm removed.txt && echo amended > amended.txt && git add amended.txt && git commit --amend --reset-author -m Reworded")
			committed := bob.GetRevision("HEAD")
			if testCase.isAmendProvisional {
				committed, provisional, provisionalPath = provisional, committed, "amended.txt"
			}
			pushProvisionally(t, bob, provisional+":"+testCase.target)
			bob.RunGit("reset", "--hard", committed)
			bob.RunGit("pull", "--rebase", repository.GetURL("a"), "main")
			bob.RunGit("push", repository.GetURL("a"), "main")

			healAndWaitForEmptyJournal(t, cluster)

			diverged := waitForBobsDivergedRefs(t, repository, 1)[0]
			require.Contains(t, diverged.Cause, "bob has changed "+script+" both in this push and in commit "+bob.GetRevision("HEAD")[:12])
			bob.Run("sh", "-c", listAdvisedCommands(diverged)[0])
			require.NotContains(t, bob.RunGit("ls-remote", "origin"), "refs/diverged/")
			require.NoFileExists(t, repository.Clone("carol", "c").GetPath(provisionalPath))
		})
	}
}

func TestReplayDivergesIfItsUserHasRevertedACherryPickOfItInAnotherOffice(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	bob := repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	original := bob.CommitFile("debug.txt", "debug\n")
	pushProvisionally(t, bob, "main")
	bob.RunGit("reset", "--hard", base)
	bob.RunGit("cherry-pick", "-x", original)
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.RunGit("push", repository.GetURL("a"), "main")

	healAndWaitForEmptyJournal(t, cluster)

	require.Contains(t, waitForBobsDivergedRefs(t, repository, 1)[0].Cause, "bob has changed debug.txt")
	requireMainAt(t, bob, bob.GetRevision("HEAD"))
}

func TestReplayLandsOneUsersChangesOfDifferentFilesInTwoOffices(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	bob := repository.Clone("bob", "c")
	commitSibling := func(path string) string {
		bob.Run("sh", "-c", `git reset --hard origin/main && echo "$1" > "$1" && git add "$1" &&
			GIT_AUTHOR_DATE="1700000000 +0000" GIT_COMMITTER_DATE="1700000000 +0000" git commit -m Update`, "sh", path)
		return bob.GetRevision("HEAD")
	}
	first, second := commitSibling("first.txt"), commitSibling("second.txt")
	cutOffReplicaC(cluster)
	bob.RunGit("push", repository.GetURL("a"), first+":refs/for/main")
	pushProvisionally(t, bob, second+":refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("pull")
	require.Equal(t, first+" "+second+" Update", bob.RunGit("log", "-1", "--format=%P %s"))
	requireContent(t, bob, "first.txt", "first.txt\n")
	requireContent(t, bob, "second.txt", "second.txt\n")
}

// The merge of bob's first push changes script too, and is not his change on the branch.
func TestReplayMergesTheLinesOfSuccessivePushesWithAnotherUsersEdit(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile(script, scriptWithLastLineEdit)
	alice.RunGit("push")
	for _, content := range []string{scriptWithFirstLineEdit, "one\n2\nthree\n4\n5\n6\n7\n8\n9\n"} {
		bob.CommitFile(script, content)
		pushProvisionally(t, bob, "main")
	}

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("pull", "--ff-only")
	requireContent(t, bob, script, "one\n2\nthree\n4\n5\n6\n7\n8\nnine\n")
}

func TestReplayDivergesIfACommitOfAnUnknownPusherChangesItsFile(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	admin, bob := repository.Clone("admin", "a"), repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	admin.CommitFile(script, scriptWithLastLineEdit)
	admin.RunGit("push", "--push-option=import")
	bob.CommitFile(script, scriptWithFirstLineEdit)
	pushProvisionally(t, bob, "main")

	healAndWaitForEmptyJournal(t, cluster)

	diverged := waitForBobsDivergedRefs(t, repository, 1)[0]
	require.Contains(t, diverged.Cause, "The same user may have changed "+script)
	for _, command := range listAdvisedCommands(diverged)[1:] {
		bob.Run("sh", "-c", command)
	}
	requireContent(t, repository.Clone("alice", "a"), script, "one\n2\n3\n4\n5\n6\n7\n8\nnine\n")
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
	bob.Run("sh", "-c", "echo amended > amended.txt && git add amended.txt && git commit --amend --no-edit && git merge --no-edit origin/main")
	pushProvisionally(t, bob, "main")

	healAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	require.Contains(t, bob.RunGit("ls-tree", "origin/main"), "amended.txt")
}

// replayOnADivergedPush returns after the replay of carol's push, which has diverged, and of what pushLater has pushed on top of it.
func replayOnADivergedPush(t *testing.T, pushLater func(bob *testcluster.Shell)) (repository *testcluster.Repository, bob, carol *testcluster.Shell) {
	t.Helper()
	cluster := startPartitionableCluster(t)
	repository, _ = seedRepository(cluster)
	alice := repository.Clone("alice", "a")
	bob, carol = repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile(script, "alice\n")
	alice.RunGit("push")
	carol.CommitFile(script, "carol\n")
	pushProvisionally(t, carol, "main")
	pushLater(bob)
	healAndWaitForEmptyJournal(t, cluster)
	require.Len(t, listDiverged(t, repository, "carol"), 1)
	return repository, bob, carol
}

func TestReplayCopiesOnlyTheCommitsThatDescendFromADivergedPush(t *testing.T) {
	t.Parallel()
	var independent, diverged string
	_, bob, _ := replayOnADivergedPush(t, func(bob *testcluster.Shell) {
		independent = bob.CommitFile("before.txt", "before\n")
		bob.RunGit("pull", "--no-rebase", "--no-edit")
		diverged = bob.GetRevision("origin/main")
		bob.CommitFile("first.txt", "first\n")
		bob.CommitFile("second.txt", "second\n")
		pushProvisionally(t, bob, "main")
	})

	bob.RunGit("fetch")

	require.Equal(t, "Edit second.txt\nEdit first.txt", bob.RunGit("log", "-2", "--format=%s", "origin/main"))
	require.Equal(t, independent, bob.GetRevision("origin/main~2^2"))
	require.NotContains(t, bob.RunGit("rev-list", "origin/main"), diverged)
	require.Equal(t, "M\t"+script, bob.RunGit("diff", "--name-status", "HEAD", "origin/main"))
}

func TestReplayDivergesIfItsMergeOfADivergedPushHasChangesOfItsOwn(t *testing.T) {
	t.Parallel()
	repository, _, _ := replayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.CommitFile("dropped.txt", "dropped\n")
		bob.Run("sh", "-c", "git pull --no-rebase --no-edit && git rm dropped.txt && git commit --amend --no-edit")
		pushProvisionally(t, bob, "main")
	})

	require.Contains(t, waitForBobsDivergedRefs(t, repository, 1)[0].Cause, "has changes of its own")
	require.NoFileExists(t, repository.Clone("alice", "a").GetPath("dropped.txt"))
}
