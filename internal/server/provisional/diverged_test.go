package provisional_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestAdviceForARewrittenBranchPublishesOnlyTheDivergedCommits(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("switch", "-c", "topic")
	alice.CommitFile("removed.txt", "removed\n")
	alice.RunGit("push", "origin", "topic")
	bob := repository.Clone("bob", "c")
	bob.RunGit("switch", "topic")
	repotest.CutOffReplicaC(cluster)
	alice.RunGit("reset", "--hard", base)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push", "--force", "origin", "topic")
	for _, content := range []string{"1\n", "2\n", "3\n"} {
		bob.CommitFile("bob.txt", content)
		repotest.PushProvisionally(t, bob, "topic")
	}
	bob.CommitFile("unpushed.txt", "unpushed\n")
	repotest.HealAndReplay(cluster, bob)

	// The second push is landed from a clone that lacks it.
	diverged := repotest.WaitForBobsDivergedRefs(t, repository, 3)
	for index, clone := range []*testcluster.Shell{bob, repository.Clone("bob", "c"), bob} {
		clone.Run("sh", "-c", repotest.ListAdvisedCommands(diverged[index])[0])
		alice.RunGit("pull", "origin", "topic")
		require.NoFileExists(t, alice.GetPath("removed.txt"))
	}

	require.NoFileExists(t, alice.GetPath("unpushed.txt"))
	repotest.RequireContent(t, alice, "bob.txt", "3\n")
	require.Empty(t, repotest.ListDiverged(t, repository, "bob"))
	bob.Run("sh", "-c", repotest.ListAdvisedCommands(diverged[2])[1])
	require.Equal(t, "unpushed.txt", bob.RunGit("diff", "--name-only", "origin/topic", "topic"))
}

func TestAdviceForARewrittenBranchIsSafeWithUncommittedChangesAndTwoNotices(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("switch", "-c", "topic")
	alice.CommitFile("removed.txt", "removed\n")
	alice.RunGit("push", "origin", "topic")
	bob := repository.Clone("bob", "c")
	bob.RunGit("switch", "topic")
	repotest.CutOffReplicaC(cluster)
	alice.RunGit("push", "--force", "origin", base+":topic")
	for _, content := range []string{"1\n", "2\n"} {
		bob.CommitFile("bob.txt", content)
		repotest.PushProvisionally(t, bob, "topic")
	}
	repotest.HealAndReplay(cluster, bob)
	diverged := repotest.WaitForBobsDivergedRefs(t, repository, 2)
	// A user runs each line, whatever the exit status of the previous one.
	runAdvice := func(ref api.DivergedRef) {
		bob.Run("sh", "-c", strings.Join(repotest.ListAdvisedCommands(ref), "")+"\ntrue")
	}

	bob.WriteFile("bob.txt", "uncommitted\n")
	runAdvice(diverged[0])

	require.Equal(t, base+"\trefs/heads/topic", alice.RunGit("ls-remote", "origin", "topic"))
	repotest.RequireContent(t, bob, "bob.txt", "uncommitted\n")

	bob.RunGit("restore", "bob.txt")
	alice.RunGit("reset", "--hard", base)
	alice.CommitFile("alice.txt", "1\n")
	alice.CommitFile("alice.txt", "2\n")
	alice.RunGit("push", "origin", "topic")
	testcluster.WaitUntil(t, "replica c has the push of alice", func() bool {
		return strings.HasPrefix(bob.RunGit("ls-remote", "origin", "topic"), alice.GetRevision("HEAD"))
	})
	runAdvice(diverged[0])
	runAdvice(diverged[1])

	require.Equal(t, "topic", bob.RunGit("branch", "--show-current"))
	require.Empty(t, bob.RunGit("diff", "origin/topic"))
	require.Equal(t, "alice.txt\nbob.txt", bob.RunGit("diff", "--name-only", base))
	require.Empty(t, repotest.ListDiverged(t, repository, "bob"))
}

func TestAdviceForADeletedBranchKeepsTheCommitsOnANewBranch(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("push", "origin", "main:refs/heads/topic")
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	alice.RunGit("push", "origin", ":topic")
	commit := bob.CommitFile("bob.txt", "bob\n")
	repotest.PushProvisionally(t, bob, "HEAD:topic")
	repotest.HealAndReplay(cluster, bob)

	repository.Clone("bob", "c").Run("sh", "-c", repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 1)[0])[0])

	require.Equal(t, commit+"\trefs/heads/topic-"+commit[:7], alice.RunGit("ls-remote", "origin", "topic*", "refs/diverged/*"))
}

func TestFetchCountsAsContactWhileAReplayKeepsFailing(t *testing.T) {
	t.Parallel()
	// The line merge of the provisional push fails, because this directory does not exist.
	temporaryDirectory := filepath.Join(t.TempDir(), "missing")
	cluster := testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, GetEnvironment: func(string) []string { return []string{"TMPDIR=" + temporaryDirectory} },
	})
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	carol.CommitFile(repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.CommitFile(repotest.Script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("lfs", "lock", repotest.HarborMap)
	alice.CommitFile(repotest.HarborMap, "harbor 1")
	alice.RunGit("push", "--push-option=unlock")
	cluster.Heal()
	cluster.WaitForReplicas("a", "b", "c")
	testcluster.WaitUntil(t, "the replay has failed", func() bool {
		return strings.Contains(cluster.GetReplica("c").ReadLog(), temporaryDirectory)
	})
	bob.RunExpectingFailure("newer edit", "git", "lfs", "lock", repotest.HarborMap)
	// The user is not bob, since a ref listing counts as contact.
	waitForAdvertisedMain(t, carol, alice.GetRevision("HEAD"))

	bob.RunGit("pull")

	repotest.RequireContent(t, bob, repotest.HarborMap, "harbor 1")
	bob.RunGit("lfs", "lock", repotest.HarborMap)
}

func TestReplayDivergesIfOneOfficeAddsAFileToADirectoryThatTheOtherMoved(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	const move, add, remove = "git mv Source Code", "mkdir Source/ai && echo new >Source/ai/new.txt", "git rm -r Source"
	changesByBranch := map[string][2]string{
		"moved-by-majority": {move, add}, "moved-by-minority": {add, move}, "removed": {remove, add}, "unrelated": {move, "echo new >new.txt"},
	}
	alice := repository.Clone("alice", "a")
	for branch := range changesByBranch {
		alice.RunGit("push", "origin", "main:refs/heads/"+branch)
	}
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	for branch, changes := range changesByBranch {
		for index, clone := range []*testcluster.Shell{alice, bob} {
			clone.RunGit("reset", "--hard", base)
			clone.Run("sh", "-c", changes[index]+" && git add --all && git commit --message "+branch)
			clone.RunGit("push", "origin", "HEAD:"+branch)
		}
	}
	last := bob.CommitFile("last.txt", "last\n")
	repotest.PushProvisionally(t, bob, "HEAD:refs/heads/last")

	repotest.HealAndReplay(cluster, bob)

	testcluster.WaitUntil(t, "the last push has been replayed", func() bool {
		return strings.HasPrefix(alice.RunGit("ls-remote", "origin", "last"), last)
	})
	var branches []string
	for _, diverged := range repotest.ListDiverged(t, repository, "bob") {
		require.Contains(t, diverged.Cause, `directory "Source"`)
		branches = append(branches, diverged.Branch)
	}
	require.ElementsMatch(t, []string{"moved-by-majority", "moved-by-minority"}, branches)
}

// mergeCopyOfRevertedCommit commits and reverts feature.txt on the current branch, and merges a cherry-pick of that commit.
func mergeCopyOfRevertedCommit(clone *testcluster.Shell) {
	clone.RunGit("branch", "feature")
	clone.CommitFile("other.txt", "other\n")
	original := clone.CommitFile("feature.txt", "feature\n")
	clone.RunGit("revert", "--no-edit", original)
	clone.RunGit("switch", "feature")
	clone.RunGit("cherry-pick", original)
	clone.RunGit("switch", "-")
	clone.RunGit("merge", "--no-edit", "feature")
}

func TestPushMayMergeALocalCherryPickOfARevertedCommit(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.Start(t, testcluster.Options{VoterCount: 1}))
	bob := repository.Clone("bob", "a")
	mergeCopyOfRevertedCommit(bob)

	bob.RunGit("push")

	repotest.RequireContent(t, repository.Clone("alice", "a"), "feature.txt", "feature\n")
}

func TestReplayLandsAMergeOfALocalCherryPickAsItsUserMadeIt(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	mergeCopyOfRevertedCommit(bob)
	repotest.PushProvisionally(t, bob, "main")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	repotest.RequireMainAt(t, bob, bob.GetRevision("HEAD"))
}

func TestNoticeOfADivergedPushCreatesItsAbsentBranch(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	alice.CommitFile("next.txt", "next\n")
	alice.RunGit("push")
	bob.RunGit("switch", "-c", "hotfix")
	bob.CommitFile("first.txt", "first\n")
	repotest.PushProvisionally(t, bob, "hotfix")
	tip := bob.CommitFile("second.txt", "second\n")
	repotest.PushProvisionally(t, bob, "hotfix")
	repotest.HealAndWaitForEmptyJournal(t, cluster)
	commands := repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 2)[0])

	refusal := bob.RunExpectingFailure("If it will land in release:", "sh", "-c", commands[0])
	_, advice, _ := strings.Cut(refusal, "If it will land in release:")
	scopeCommand, _, _ := strings.Cut(advice, "\n")
	bob.Run("sh", "-c", scopeCommand)
	bob.Run("sh", "-c", commands[1])
	for _, command := range repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 1)[0]) {
		bob.Run("sh", "-c", command)
	}

	require.Equal(t, tip+"\trefs/heads/hotfix", bob.RunGit("ls-remote", "origin", "hotfix", "refs/diverged/*"))
}

func TestSubmitOfAFileInAMovedDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	repository := testcluster.Start(t, testcluster.Options{}).NewRepository()
	repository.Seed(map[string]string{"Source/first.txt": "first\n", "Source/second.txt": "second\n"})
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "a")
	alice.RunGit("mv", "Source", "Code")
	alice.RunGit("commit", "--message", "Move the sources")
	alice.RunGit("push")
	bob.CommitFile("Source/new.txt", "new\n")

	bob.RunExpectingFailure(`one side moved directory "Source"`, "git", "push", "origin", "HEAD:refs/for/main")

	bob.RunExpectingFailure("CONFLICT (file location)", "git", "pull", "--rebase", "origin", "main")
	bob.RunGit("add", "Code/new.txt")
	bob.RunGit("-c", "core.editor=true", "rebase", "--continue")
	bob.RunGit("push", "origin", "HEAD:refs/for/main")
	alice.RunGit("pull")
	require.Empty(t, alice.RunGit("ls-files", "Source"))
	repotest.RequireContent(t, alice, "Code/new.txt", "new\n")
}

func TestNewBranchForADivergedPushKeepsItsScope(t *testing.T) {
	t.Parallel()
	for name, isCreatedProvisionally := range map[string]bool{"deleted": false, "created in another scope": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := repotest.StartPartitionableCluster(t)
			repository, _ := repotest.SeedRepository(cluster)
			alice := repository.Clone("alice", "a")
			alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
			majorityRefspec := "HEAD:refs/heads/fix"
			if !isCreatedProvisionally {
				alice.RunGit("push", "-o", "scope=release", "origin", majorityRefspec)
				majorityRefspec = ":fix"
			}
			bob := repository.Clone("bob", "c")
			repotest.CutOffReplicaC(cluster)
			commit := bob.CommitFile("fix.txt", "fix\n")
			repotest.PushProvisionally(t, bob, "-o", "parent-scope=release", "HEAD:refs/heads/fix")
			alice.RunGit("push", "-o", "scope=default", "origin", majorityRefspec)
			repotest.HealAndWaitForEmptyJournal(t, cluster)

			bob.Run("sh", "-c", repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 1)[0])[0])

			branch, _, err := repository.NewClient("admin", "c").GetBranch(t.Context(), "fix-"+commit[:7])
			require.NoError(t, err)
			require.Equal(t, "release", branch.Scope)
		})
	}
}

func TestCreationWithoutCommitsDivergesIfAnotherScopeHasTakenItsName(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	repotest.PushProvisionally(t, bob, "-o", "parent-scope=release", "HEAD:refs/heads/fix")
	alice.RunGit("push", "-o", "scope=default", "origin", "HEAD:refs/heads/fix")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	diverged, _, err := repository.NewClient("admin", "c").ListDiverged(t.Context(), "bob")
	require.NoError(t, err)
	require.Len(t, diverged, 1)
	require.Equal(t, "fix", diverged[0].Branch)
}

func TestDivergedPushIsNotRebasedOntoAnotherScopesBranchOfItsName(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice := repository.Clone("alice", "a")
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
	alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/fix")
	cluster.WaitForReplicas("a", "b", "c")
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	commit := bob.CommitFile("fix.txt", "fix\n")
	repotest.PushProvisionally(t, bob, "HEAD:refs/heads/fix")
	alice.Run("sh", "-c", "git push origin :fix && git push -o scope=default origin HEAD:refs/heads/fix")
	repotest.HealAndWaitForEmptyJournal(t, cluster)

	bob.Run("sh", "-c", repotest.ListAdvisedCommands(repotest.WaitForBobsDivergedRefs(t, repository, 1)[0])[0])

	branch, _, err := repository.NewClient("admin", "c").GetBranch(t.Context(), "fix-"+commit[:7])
	require.NoError(t, err)
	require.Equal(t, "release", branch.Scope)
	require.Equal(t, commit, branch.Tip)
	require.Contains(t, bob.RunGit("ls-remote", "origin", "refs/heads/fix"), alice.GetRevision("HEAD"))
}

func TestCreationWithTheOptionScopeDivergesWithThatScope(t *testing.T) {
	t.Parallel()
	for scope, majorityScope := range map[string]string{"release": "default", "default": "release"} {
		t.Run(scope, func(t *testing.T) {
			t.Parallel()
			cluster := repotest.StartPartitionableCluster(t)
			repository, _ := repotest.SeedRepository(cluster)
			alice := repository.Clone("alice", "a")
			alice.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/release")
			cluster.WaitForReplicas("a", "b", "c")
			bob := repository.Clone("bob", "c")
			repotest.CutOffReplicaC(cluster)
			repotest.PushProvisionally(t, bob, "-o", "scope="+scope, "HEAD:refs/heads/fix")
			alice.RunGit("push", "-o", "scope="+majorityScope, "origin", "HEAD:refs/heads/fix")

			repotest.HealAndWaitForEmptyJournal(t, cluster)

			diverged, _, err := repository.NewClient("admin", "c").ListDiverged(t.Context(), "bob")
			require.NoError(t, err)
			require.Len(t, diverged, 1)
			require.Equal(t, scope, diverged[0].Scope)
		})
	}
}
