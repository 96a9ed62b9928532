package repo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueRemovedReplicaAcceptsAProvisionalPushWhileCutOff(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	_, err := repository.NewClient("admin", "a").RemoveMember(t.Context(), "c")
	require.NoError(t, err)
	commit := carol.CommitFile("carol.txt", "carol\n")

	_, err = carol.TryRun("git", "push")

	testcluster.FailIfFixed(t, err != nil, err)
	require.NotEmpty(t, listJournalEntries(t, cluster))
	testcluster.FailIfFixed(t, strings.Contains(alice.RunGit("ls-remote", "origin"), commit), "the cluster has the push")
}

func TestKnownIssuePushIsAcceptedIfItsPullOfAnUnrecognizedCopyDropsARevert(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reworded merge", "original on a branch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPartitionableCluster(t)
			repository, _ := seedRepository(cluster)
			bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
			bob.CommitFile("debug.txt", "debug\n")
			cutOffReplicaC(cluster)
			carol.CommitFile("carol.txt", "carol\n")
			pushProvisionally(t, carol, "main")
			pushProvisionally(t, bob, "HEAD:refs/for/main")
			if name == "original on a branch" {
				bob.RunGit("push", repository.GetURL("a"), "HEAD:refs/heads/review")
			}
			bob.RunGit("revert", "--no-edit", "HEAD")
			bob.RunGit("pull", "--no-rebase", "--no-edit")
			if name == "reworded merge" {
				bob.RunGit("commit", "--amend", "--message", "Update")
			}
			require.FileExists(t, bob.GetPath("debug.txt"))

			output, err := bob.TryRun("git", "push", repository.GetURL("a"), "main")

			testcluster.FailIfFixed(t, err != nil && strings.Contains(output, "brings back a change"), output)
			require.NoError(t, err, output)
			require.FileExists(t, repository.Clone("alice", "a").GetPath("debug.txt"))
			bob.RunGit("rm", "debug.txt")
			bob.RunGit("commit", "--message", "Revert again")
			bob.RunGit("push", repository.GetURL("a"), "main")
			healAndWaitForEmptyJournal(t, cluster)
			alice := repository.Clone("alice", "c")
			require.NoFileExists(t, alice.GetPath("debug.txt"))
			requireContent(t, alice, "carol.txt", "carol\n")
		})
	}
}

func TestKnownIssueReplayTakesASiblingCommitWithTheSameAuthorTimeForAnAmend(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	bob := repository.Clone("bob", "c")
	parent := bob.GetRevision("HEAD")
	commitSibling := func(path string) string {
		bob.RunGit("reset", "--hard", parent)
		bob.WriteFile(path, path)
		bob.RunGit("add", path)
		bob.Run("env", "GIT_AUTHOR_DATE=1700000000 +0000", "GIT_COMMITTER_DATE=1700000000 +0000", "git", "commit", "--message", "Add "+path)
		return bob.GetRevision("HEAD")
	}
	first, second := commitSibling("first.txt"), commitSibling("second.txt")
	cutOffReplicaC(cluster)
	bob.RunGit("push", repository.GetURL("a"), first+":refs/for/main")
	pushProvisionally(t, bob, second+":refs/for/main")

	healAndWaitForEmptyJournal(t, cluster)

	diverged := strings.Fields(bob.RunGit("ls-remote", "origin", "refs/diverged/*"))
	testcluster.FailIfFixed(t, len(diverged) == 0, "no ref has diverged")
	require.Contains(t, bob.RunGit("push", "origin", "HEAD:refs/heads/topic"), "another version of commit "+second[:12])
	alice := repository.Clone("alice", "c")
	require.NoFileExists(t, alice.GetPath("second.txt"))
	alice.RunGit("pull", "--no-rebase", "--no-edit", "origin", diverged[1])
	alice.RunGit("push")
	carol := repository.Clone("carol", "c")
	requireContent(t, carol, "first.txt", "first.txt")
	requireContent(t, carol, "second.txt", "second.txt")
}
