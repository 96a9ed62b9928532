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
