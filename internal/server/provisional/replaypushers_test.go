package provisional_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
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
			cluster := repotest.StartPartitionableCluster(t)
			repository, _ := repotest.SeedRepository(cluster)
			alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
			repotest.CutOffReplicaC(cluster)
			alice.CommitFile("alice.txt", "alice\n")
			alice.RunGit("push")
			bob.WriteFile("removed.txt", "removed\n")
			bob.RunGit("add", "removed.txt")
			provisional, provisionalPath := bob.CommitFile(repotest.Script, scriptWithFirstLineEdit), "removed.txt"
			bob.Run("sh", "-c", "git rm removed.txt && echo amended > amended.txt && git add amended.txt && git commit --amend --reset-author -m Reworded")
			committed := bob.GetRevision("HEAD")
			if testCase.isAmendProvisional {
				committed, provisional, provisionalPath = provisional, committed, "amended.txt"
			}
			repotest.PushProvisionally(t, bob, provisional+":"+testCase.target)
			bob.RunGit("reset", "--hard", committed)
			bob.RunGit("pull", "--rebase", repository.GetURL("a"), "main")
			bob.RunGit("push", repository.GetURL("a"), "main")

			repotest.HealAndWaitForEmptyJournal(t, cluster)

			diverged := repotest.WaitForBobsDivergedRefs(t, repository, 1)[0]
			require.Contains(t, diverged.Cause, "bob has changed "+repotest.Script+" both in this push and in commit "+bob.GetRevision("HEAD")[:12])
			bob.Run("sh", "-c", repotest.ListAdvisedCommands(diverged)[0])
			require.NotContains(t, bob.RunGit("ls-remote", "origin"), "refs/diverged/")
			require.NoFileExists(t, repository.Clone("carol", "c").GetPath(provisionalPath))
		})
	}
}

func TestReplayDivergesIfItsUserHasRevertedACherryPickOfItInAnotherOffice(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	original := bob.CommitFile("debug.txt", "debug\n")
	repotest.PushProvisionally(t, bob, "main")
	bob.RunGit("reset", "--hard", base)
	bob.RunGit("cherry-pick", "-x", original)
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.RunGit("push", repository.GetURL("a"), "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	require.Contains(t, repotest.WaitForBobsDivergedRefs(t, repository, 1)[0].Cause, "bob has changed debug.txt")
	repotest.RequireMainAt(t, bob, bob.GetRevision("HEAD"))
}

func TestReplayLandsOneUsersChangesOfDifferentFilesInTwoOffices(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob := repository.Clone("bob", "c")
	commitSibling := func(path string) string {
		bob.Run("sh", "-c", `git reset --hard origin/main && echo "$1" > "$1" && git add "$1" &&
			GIT_AUTHOR_DATE="1700000000 +0000" GIT_COMMITTER_DATE="1700000000 +0000" git commit -m Update`, "sh", path)
		return bob.GetRevision("HEAD")
	}
	first, second := commitSibling("first.txt"), commitSibling("second.txt")
	repotest.CutOffReplicaC(cluster)
	bob.RunGit("push", repository.GetURL("a"), first+":refs/for/main")
	repotest.PushProvisionally(t, bob, second+":refs/for/main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("pull")
	require.Equal(t, first+" "+second+" Update", bob.RunGit("log", "-1", "--format=%P %s"))
	repotest.RequireContent(t, bob, "first.txt", "first.txt\n")
	repotest.RequireContent(t, bob, "second.txt", "second.txt\n")
}

// The merge of bob's first push changes script too, and is not his change on the branch.
func TestReplayMergesTheLinesOfSuccessivePushesWithAnotherUsersEdit(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	alice.CommitFile(repotest.Script, scriptWithLastLineEdit)
	alice.RunGit("push")
	for _, content := range []string{scriptWithFirstLineEdit, "one\n2\nthree\n4\n5\n6\n7\n8\n9\n"} {
		bob.CommitFile(repotest.Script, content)
		repotest.PushProvisionally(t, bob, "main")
	}

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("pull", "--ff-only")
	repotest.RequireContent(t, bob, repotest.Script, "one\n2\nthree\n4\n5\n6\n7\n8\nnine\n")
}

func TestReplayDivergesIfACommitOfAnUnknownPusherChangesItsFile(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	admin, bob := repository.Clone("admin", "a"), repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	admin.CommitFile(repotest.Script, scriptWithLastLineEdit)
	admin.RunGit("push", "--push-option=import")
	bob.CommitFile(repotest.Script, scriptWithFirstLineEdit)
	repotest.PushProvisionally(t, bob, "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	diverged := repotest.WaitForBobsDivergedRefs(t, repository, 1)[0]
	require.Contains(t, diverged.Cause, "The same user may have changed "+repotest.Script)
	for _, command := range repotest.ListAdvisedCommands(diverged)[1:] {
		bob.Run("sh", "-c", command)
	}
	repotest.RequireContent(t, repository.Clone("alice", "a"), repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\nnine\n")
}

func TestReplayLandsAMergeOfACommitWithItsAmend(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob := repository.Clone("bob", "c")
	bob.CommitFile("original.txt", "original\n")
	bob.RunGit("push")
	cluster.WaitForReplicas("a", "b", "c")
	alice := repository.Clone("alice", "a")
	repotest.CutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.Run("sh", "-c", "echo amended > amended.txt && git add amended.txt && git commit --amend --no-edit && git merge --no-edit origin/main")
	repotest.PushProvisionally(t, bob, "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.RunGit("fetch")
	require.Contains(t, bob.RunGit("ls-tree", "origin/main"), "amended.txt")
}

func TestReplayCopiesOnlyTheCommitsThatDescendFromADivergedPush(t *testing.T) {
	t.Parallel()
	var independent, diverged string
	_, bob, _ := repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) {
		independent = bob.CommitFile("before.txt", "before\n")
		bob.RunGit("pull", "--no-rebase", "--no-edit")
		diverged = bob.GetRevision("origin/main")
		bob.CommitFile("first.txt", "first\n")
		bob.CommitFile("second.txt", "second\n")
		repotest.PushProvisionally(t, bob, "main")
	})

	bob.RunGit("fetch")

	require.Equal(t, "Edit second.txt\nEdit first.txt", bob.RunGit("log", "-2", "--format=%s", "origin/main"))
	require.Equal(t, independent, bob.GetRevision("origin/main~2^2"))
	require.NotContains(t, bob.RunGit("rev-list", "origin/main"), diverged)
	require.Equal(t, "M\t"+repotest.Script, bob.RunGit("diff", "--name-status", "HEAD", "origin/main"))
}

func TestReplayDivergesIfItsMergeOfADivergedPushHasChangesOfItsOwn(t *testing.T) {
	t.Parallel()
	repository, _, _ := repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.CommitFile("dropped.txt", "dropped\n")
		bob.Run("sh", "-c", "git pull --no-rebase --no-edit && git rm dropped.txt && git commit --amend --no-edit")
		repotest.PushProvisionally(t, bob, "main")
	})

	require.Contains(t, repotest.WaitForBobsDivergedRefs(t, repository, 1)[0].Cause, "has changes of its own")
	require.NoFileExists(t, repository.Clone("alice", "a").GetPath("dropped.txt"))
}
