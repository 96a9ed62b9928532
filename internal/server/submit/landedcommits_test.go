package submit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRepeatedSubmitNamesItsRevisionAndReleasesOnlyTheLocksThatItKept(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob, observer := repository.Clone("alice", "a"), repository.Clone("bob", "b"), repository.NewClient("carol", "c")
	for _, path := range []string{repotest.HarborMap, repotest.CastleMap} {
		bob.RunGit("lfs", "lock", path)
		bob.CommitFile(path, path+" 1")
	}
	landed := repotest.SubmitHead(t, bob)
	alice.CommitFile(repotest.Script, "later\n")
	repotest.SubmitHead(t, alice)
	bob.RunGit("lfs", "unlock", repotest.CastleMap)
	bob.RunGit("lfs", "lock", repotest.CastleMap)

	require.Equal(t, landed, repotest.SubmitHead(t, bob, "-o", "unlock"))

	repotest.RequireHolders(t, observer, "bob "+repotest.CastleMap)
}

func TestSubmitToAnotherBranchHasLandedOnceThatBranchIsMerged(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	alice.CommitFile("cheats.txt", "on\n")
	for _, branch := range []string{"first", "second"} {
		bob.CommitFile("bob.txt", branch)
		bob.RunGit("push", "origin", "HEAD:refs/heads/"+branch)
		alice.RunGit("push", "origin", "HEAD:refs/for/"+branch)
	}
	bob.Run("sh", "-c", "git fetch && git reset --hard origin/first && git revert --no-edit -m 1 HEAD && git push")
	alice.CommitFile("later.txt", "later\n")

	repotest.SubmitHead(t, alice)

	bob.RunGit("pull")
	repotest.RequireContent(t, bob, "later.txt", "later\n")
	require.NoFileExists(t, bob.GetPath("cheats.txt"))
}

func TestSecondSubmitWithoutAPullCannotBringBackADeletedAsset(t *testing.T) {
	t.Parallel()
	const pierMap = "Maps/Pier.umap"
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	bob.CommitFile(pierMap, "pier 1")
	bob.RunGit("push")
	bob.RunGit("lfs", "lock", pierMap)
	bob.Run("sh", "-c", "git rm "+pierMap+" && git commit -m Delete && git push -o unlock")
	// Her own earlier versions are no carries.
	alice.RunGit("lfs", "lock", repotest.HarborMap)
	for _, content := range []string{"harbor 1", "harbor 0", "harbor 1"} {
		alice.CommitFile(repotest.HarborMap, content)
		repotest.SubmitHead(t, alice)
	}
	alice.CommitFile(pierMap, "pier 1")

	alice.RunExpectingFailure("by a merge that does not keep its latest version", "git", "push", "origin", "HEAD:refs/for/main")
}

func TestCutOffReplicaTakesNoEqualContentForALandedSubmit(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	bob, carol := repository.Clone("bob", "c"), repository.Clone("carol", "c")
	bob.CommitFile("committed.txt", "same\n")
	bob.RunGit("push")
	repotest.CutOffReplicaC(cluster)
	bob.CommitFile("provisional.txt", "same\n")
	repotest.PushProvisionally(t, bob, "main")

	for _, path := range []string{"committed.txt", "provisional.txt"} {
		carol.RunGit("reset", "--hard", base)
		carol.CommitFile(path, "same\n")
		carol.RunExpectingFailure(path+" also changed", "git", "push", "origin", "HEAD:refs/for/main")
	}
}

func TestReplayDivergesAfterAForcedUpdateOrAConflictingRename(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	carol, majorityURL := repository.Clone("carol", "c"), repository.GetURL("a")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	for branch, rewrite := range map[string]string{"reset": "git reset --hard HEAD~", "amended": "git rm secret.txt && git commit --amend --allow-empty -m Clean"} {
		carol.RunGit("switch", "--create", branch, base)
		for _, path := range []string{"first.txt", "secret.txt"} {
			carol.CommitFile(path, branch)
			repotest.PushProvisionally(t, carol, branch)
		}
		carol.RunGit("push", majorityURL, branch)
		carol.Run("sh", "-c", rewrite)
		carol.RunGit("push", "--force", majorityURL, branch)
	}
	for remote, path := range map[string]string{"origin": "hero.txt", majorityURL: "avatar.txt"} {
		carol.RunGit("switch", "--detach", base)
		carol.RunGit("mv", repotest.Script, path)
		carol.RunGit("commit", "--message", "Rename")
		carol.RunGit("push", remote, "HEAD:main")
	}
	expectedBranches := carol.RunGit("ls-remote", "--heads", majorityURL)

	cluster.Heal()

	testcluster.WaitUntil(t, "three diverged refs, or a moved branch", func() bool {
		return len(repotest.ListDiverged(t, repository, "carol")) == 3 || carol.RunGit("ls-remote", "--heads", majorityURL) != expectedBranches
	})
	require.Equal(t, expectedBranches, carol.RunGit("ls-remote", "--heads", majorityURL))
}

func TestReplayKeepsTheRevertOfACommitThatLandedThroughAnotherReplica(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	carol.CommitFile("cheats.txt", "on\n")
	carol.RunGit("push", repository.GetURL("a"), "HEAD:refs/for/main")
	carol.RunGit("rm", "cheats.txt")
	carol.CommitFile("later.txt", "later\n")
	repotest.PushProvisionally(t, carol, "main")

	cluster.Heal()

	testcluster.WaitUntil(t, "the replay", func() bool {
		alice.RunGit("pull")
		return alice.RunGit("ls-files", "later.txt") != ""
	})
	require.NoFileExists(t, alice.GetPath("cheats.txt"))
	require.Equal(t, "1", alice.RunGit("rev-list", "--count", "--no-merges", "--grep", "Edit cheats.txt", "HEAD"))
}
