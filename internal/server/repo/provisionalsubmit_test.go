package repo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRevertOfAProvisionalSubmitSurvivesAPullAndAPushToAnotherReplica(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"default message", "reworded merge", "original on a branch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPartitionableCluster(t)
			repository, _ := seedRepository(cluster)
			bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
			submitted := bob.CommitFile("debug.txt", "debug\n")
			cutOffReplicaC(cluster)
			carol.CommitFile("carol.txt", "carol\n")
			pushProvisionally(t, carol, "main")
			pushProvisionally(t, bob, "HEAD:refs/for/main")
			if name == "original on a branch" {
				bob.RunGit("push", repository.GetURL("a"), "HEAD:refs/heads/review")
			}
			bob.RunGit("revert", "--no-edit", "HEAD")
			bob.RunGit("pull", "--no-rebase", "--no-edit")
			require.Equal(t, submitted, bob.GetRevision("origin/main^2"))
			if name == "reworded merge" {
				bob.RunGit("commit", "--amend", "--message", "Update")
			}

			bob.RunGit("push", repository.GetURL("a"), "main")

			healAndWaitForEmptyJournal(t, cluster)
			alice := repository.Clone("alice", "c")
			require.NoFileExists(t, alice.GetPath("debug.txt"))
			requireContent(t, alice, "carol.txt", "carol\n")
		})
	}
}

func TestProvisionalSubmitKeepsItsIDIfTheOfficesTipDiverges(t *testing.T) {
	t.Parallel()
	_, bob, _ := replayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.CommitFile("bob.txt", "bob\n")
		pushProvisionally(t, bob, "HEAD:refs/for/main")
	})
	submitted := bob.GetRevision("HEAD")

	bob.RunGit("pull", "--ff-only")

	require.Equal(t, submitted, bob.GetRevision("HEAD^2"))
	require.Equal(t, "Edit bob.txt", bob.RunGit("log", "-1", "--format=%s"))
	requireContent(t, bob, script, "alice\n")
}

func TestMergeOfADivergedSubmitKeepsItsRevert(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile(script, "alice\n")
	alice.RunGit("push")
	carol.CommitFile("carol.txt", "carol\n")
	pushProvisionally(t, carol, "main")
	reverted := bob.CommitFile("debug.txt", "debug\n")
	bob.CommitFile(script, "bob\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	healAndReplay(cluster, bob)
	commands := listAdvisedCommands(waitForBobsDivergedRefs(t, repository, 1)[0])
	bob.RunGit("revert", "--no-edit", reverted)
	bob.RunExpectingFailure("CONFLICT", "sh", "-c", commands[0])
	bob.CommitFile(script, "alice and bob\n")

	bob.Run("sh", "-c", commands[1])

	alice.RunGit("pull")
	require.NoFileExists(t, alice.GetPath("debug.txt"))
	requireContent(t, alice, script, "alice and bob\n")
}
