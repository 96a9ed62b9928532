package submit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRevertOfAProvisionalSubmitSurvivesAPullAndAPushToAnotherReplica(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"default message", "reworded merge", "original on a branch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := repotest.StartPartitionableCluster(t)
			repository, _ := repotest.SeedRepository(cluster)
			bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
			submitted := bob.CommitFile("debug.txt", "debug\n")
			repotest.CutOffReplicaC(cluster)
			carol.CommitFile("carol.txt", "carol\n")
			repotest.PushProvisionally(t, carol, "main")
			repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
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

			repotest.HealAndWaitForEmptyJournal(t, cluster)
			alice := repository.Clone("alice", "c")
			require.NoFileExists(t, alice.GetPath("debug.txt"))
			repotest.RequireContent(t, alice, "carol.txt", "carol\n")
		})
	}
}

func TestProvisionalSubmitKeepsItsIDIfTheOfficesTipDiverges(t *testing.T) {
	t.Parallel()
	_, bob, _ := repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.CommitFile("bob.txt", "bob\n")
		repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	})
	submitted := bob.GetRevision("HEAD")

	bob.RunGit("pull", "--ff-only")

	require.Equal(t, submitted, bob.GetRevision("HEAD^2"))
	require.Equal(t, "Edit bob.txt", bob.RunGit("log", "-1", "--format=%s"))
	repotest.RequireContent(t, bob, repotest.Script, "alice\n")
}

func TestMergeOfADivergedSubmitKeepsItsRevert(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")
	carol.CommitFile("carol.txt", "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	reverted := bob.CommitFile("debug.txt", "debug\n")
	bob.CommitFile(repotest.Script, "bob\n")
	repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	repotest.HealAndReplay(cluster, bob)
	commands := repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 1)[0])
	bob.RunGit("revert", "--no-edit", reverted)
	bob.RunExpectingFailure("CONFLICT", "sh", "-c", commands[0])
	bob.CommitFile(repotest.Script, "alice and bob\n")

	bob.Run("sh", "-c", commands[1])

	alice.RunGit("pull")
	require.NoFileExists(t, alice.GetPath("debug.txt"))
	repotest.RequireContent(t, alice, repotest.Script, "alice and bob\n")
}
