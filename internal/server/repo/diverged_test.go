package repo_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/testing/testcluster"
)

func waitForBobsDivergedRefs(t *testing.T, repository *testcluster.Repository, count int) (diverged []api.DivergedRef) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprintf("%d pushes of bob have diverged", count), func() bool {
		diverged, _, _ = repository.NewClient("admin", "c").ListDiverged(t.Context(), "bob")
		return len(diverged) == count
	})
	return diverged
}

// listAdvisedCommands returns the command of each line of the notice that has one.
func listAdvisedCommands(diverged api.DivergedRef) (commands []string) {
	for line := range strings.Lines(explain.DescribeDiverged(diverged, "origin")) {
		if _, command, hasCommand := strings.Cut(line, ":  "); hasCommand {
			commands = append(commands, command)
		}
	}
	return commands
}

func TestMergeOfADivergedSubmitCannotDropItsRevert(t *testing.T) {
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

	bob.RunExpectingFailure("brings back a change to debug.txt", "sh", "-c", commands[1])

	bob.RunGit("rm", "debug.txt")
	bob.RunGit("commit", "--message", "Remove debug.txt again")
	bob.Run("sh", "-c", commands[1])
	alice.RunGit("pull")
	require.NoFileExists(t, alice.GetPath("debug.txt"))
	requireContent(t, alice, script, "alice and bob\n")
}

func TestAdviceForARewrittenBranchPublishesOnlyTheDivergedCommits(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("switch", "-c", "topic")
	alice.CommitFile("removed.txt", "removed\n")
	alice.RunGit("push", "origin", "topic")
	bob := repository.Clone("bob", "c")
	bob.RunGit("switch", "topic")
	cutOffReplicaC(cluster)
	alice.RunGit("reset", "--hard", base)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push", "--force", "origin", "topic")
	for _, content := range []string{"1\n", "2\n", "3\n"} {
		bob.CommitFile("bob.txt", content)
		pushProvisionally(t, bob, "topic")
	}
	bob.CommitFile("unpushed.txt", "unpushed\n")
	healAndReplay(cluster, bob)

	// The second push is landed from a clone that lacks it.
	diverged := waitForBobsDivergedRefs(t, repository, 3)
	for index, clone := range []*testcluster.Shell{bob, repository.Clone("bob", "c"), bob} {
		commands := listAdvisedCommands(diverged[index])
		clone.Run("sh", "-c", commands[0])
		clone.Run("sh", "-c", commands[1])
		alice.RunGit("pull", "origin", "topic")
		require.NoFileExists(t, alice.GetPath("removed.txt"))
	}

	require.NoFileExists(t, alice.GetPath("unpushed.txt"))
	requireContent(t, alice, "bob.txt", "3\n")
	require.Empty(t, listDiverged(t, repository, "bob"))
	bob.Run("sh", "-c", listAdvisedCommands(diverged[2])[2])
	require.Equal(t, "unpushed.txt", bob.RunGit("diff", "--name-only", "origin/topic", "topic"))
}

func TestAdviceForADeletedBranchKeepsTheCommitsOnANewBranch(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("push", "origin", "main:refs/heads/topic")
	bob := repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	alice.RunGit("push", "origin", ":topic")
	commit := bob.CommitFile("bob.txt", "bob\n")
	pushProvisionally(t, bob, "HEAD:topic")
	healAndReplay(cluster, bob)

	repository.Clone("bob", "c").Run("sh", "-c", listAdvisedCommands(waitForBobsDivergedRefs(t, repository, 1)[0])[0])

	require.Equal(t, commit+"\trefs/heads/topic-"+commit[:7], alice.RunGit("ls-remote", "origin", "topic*", "refs/diverged/*"))
}

func TestReplayOfAMergeThatDropsARevertDivergesUnlessItWasPushedWithOverwrite(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "a")
	alice.RunGit("push", "origin", "main:refs/heads/deliberate")
	cloneOfC := repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.CommitFile("debug.txt", "debug\n")
	bob.RunGit("push", "origin", "HEAD:refs/for/main")
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.RunGit("pull", "--no-rebase", "--no-edit")
	merge, committedTip := bob.GetRevision("HEAD"), bob.GetRevision("origin/main")
	bob.RunGit("remote", "set-url", "origin", repository.GetURL("c"))
	// Replica c would recognize the copy if one push brought it with its original.
	pushProvisionally(t, bob, "HEAD^1:refs/heads/backup")
	pushProvisionally(t, bob, "main")
	pushProvisionally(t, bob, "--push-option=overwrite", "HEAD:deliberate")

	healAndReplay(cluster, cloneOfC)

	testcluster.WaitUntil(t, "the push with overwrite has landed", func() bool {
		return strings.HasPrefix(alice.RunGit("ls-remote", "origin", "deliberate"), merge)
	})
	require.Equal(t, committedTip+"\trefs/heads/main", alice.RunGit("ls-remote", "origin", "main"))
	require.Contains(t, waitForBobsDivergedRefs(t, repository, 1)[0].Cause, "brings back a change to debug.txt")
}

func TestFetchCountsAsContactWhileAReplayKeepsFailing(t *testing.T) {
	t.Parallel()
	// The line merge of the provisional push fails, because this directory does not exist.
	temporaryDirectory := filepath.Join(t.TempDir(), "missing")
	cluster := testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, GetEnvironment: func(string) []string { return []string{"TMPDIR=" + temporaryDirectory} },
	})
	repository, _ := seedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	carol.CommitFile(script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	pushProvisionally(t, carol, "main")
	alice.CommitFile(script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("lfs", "lock", harborMap)
	alice.CommitFile(harborMap, "harbor 1")
	alice.RunGit("push", "--push-option=unlock")
	cluster.Heal()
	cluster.WaitForReplicas("a", "b", "c")
	testcluster.WaitUntil(t, "the replay has failed", func() bool {
		return strings.Contains(cluster.GetReplica("c").ReadLog(), temporaryDirectory)
	})
	bob.RunExpectingFailure("newer edit", "git", "lfs", "lock", harborMap)

	bob.RunGit("pull")

	requireContent(t, bob, harborMap, "harbor 1")
	bob.RunGit("lfs", "lock", harborMap)
}

func TestReplayDivergesIfOneOfficeAddsAFileToADirectoryThatTheOtherMoved(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	const move, add, remove = "git mv Source Code", "mkdir Source/ai && echo new >Source/ai/new.txt", "git rm -r Source"
	changesByBranch := map[string][2]string{
		"moved-by-majority": {move, add}, "moved-by-minority": {add, move}, "removed": {remove, add}, "unrelated": {move, "echo new >new.txt"},
	}
	alice := repository.Clone("alice", "a")
	for branch := range changesByBranch {
		alice.RunGit("push", "origin", "main:refs/heads/"+branch)
	}
	bob := repository.Clone("bob", "c")
	cutOffReplicaC(cluster)
	for branch, changes := range changesByBranch {
		for index, clone := range []*testcluster.Shell{alice, bob} {
			clone.RunGit("reset", "--hard", base)
			clone.Run("sh", "-c", changes[index]+" && git add --all && git commit --message "+branch)
			clone.RunGit("push", "origin", "HEAD:"+branch)
		}
	}
	last := bob.CommitFile("last.txt", "last\n")
	pushProvisionally(t, bob, "HEAD:refs/heads/last")

	healAndReplay(cluster, bob)

	testcluster.WaitUntil(t, "the last push has been replayed", func() bool {
		return strings.HasPrefix(alice.RunGit("ls-remote", "origin", "last"), last)
	})
	var branches []string
	for _, diverged := range listDiverged(t, repository, "bob") {
		require.Contains(t, diverged.Cause, `directory "Source"`)
		branches = append(branches, diverged.Branch)
	}
	require.ElementsMatch(t, []string{"moved-by-majority", "moved-by-minority"}, branches)
}

func TestMergeWithAnUnreplayedCopyCannotDropItsRevert(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	carol.CommitFile("carol.txt", "carol\n")
	pushProvisionally(t, carol, "main")
	bob.CommitFile("debug.txt", "debug\n")
	pushProvisionally(t, bob, "HEAD:refs/for/main")
	bob.RunGit("revert", "--no-edit", "HEAD")
	bob.RunGit("pull", "--no-rebase", "--no-edit")

	// Only the journal of replica c has a record of the copy.
	bob.RunExpectingFailure("brings back a change to debug.txt", "git", "push", repository.GetURL("a"), "main")

	bob.RunGit("rm", "debug.txt")
	bob.RunGit("commit", "--message", "Remove debug.txt again")
	bob.RunGit("push", repository.GetURL("a"), "main")
}

func TestKnownIssueSubmitAddsAFileToAMovedDirectory(t *testing.T) {
	t.Parallel()
	repository, _ := seedRepository(testcluster.Start(t, testcluster.Options{}))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "a")
	alice.RunGit("mv", "Source", "Code")
	alice.RunGit("commit", "--message", "Move the sources")
	alice.RunGit("push")
	bob.CommitFile("Source/new.txt", "new\n")

	_, err := bob.TryRun("git", "push", "origin", "HEAD:refs/for/main")

	alice.RunGit("pull")
	oldPaths := alice.RunGit("ls-files", "Source")
	testcluster.FailIfFixed(t, oldPaths == "", err)
	require.Equal(t, "Source/new.txt", oldPaths)
}
