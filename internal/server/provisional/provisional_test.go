package provisional_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestCutOffReplicaRefusesWhatNeedsAMajorityAndServesTheRest(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	clone, carol := repository.Clone("carol", "c"), repository.NewClient("carol", "c")
	held := repotest.LockPaths(t, carol, repotest.HarborMap)
	clone.CommitFile(repotest.Script, "side\n")
	clone.RunGit("push", "origin", "HEAD:refs/heads/side")
	clone.RunGit("reset", "--hard", base)
	repotest.CutOffReplicaC(cluster)

	_, err := carol.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{repotest.CastleMap}})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	_, err = carol.Release(t.Context(), api.ReleaseRequest{LockIDs: []string{held[0].ID}})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	for _, refspec := range []string{":side", "+HEAD:side", "HEAD:refs/tags/v1", "HEAD:refs/heads/side/nested", "HEAD:refs/heads/Side"} {
		clone.RunExpectingFailure("cannot reach a majority", "git", "push", "origin", refspec)
	}
	clone.CommitFile(repotest.HarborMap, "harbor 1")
	for _, refspec := range []string{"main", "HEAD:refs/heads/new", "HEAD:refs/for/main"} {
		clone.RunExpectingFailure("cannot reach a majority", "git", "push", "origin", refspec)
	}
	repotest.RequireHolders(t, carol, "carol "+repotest.HarborMap)
	repotest.RequireContent(t, repository.Clone("bob", "c"), repotest.HarborMap, "harbor 0")

	cluster.Heal()
	cluster.WaitForReplicas("c")
	repotest.RequireChain(t, carol, repotest.HarborMap)
}

func TestCutOffReplicaCallsABranchMovedOnlyIfItHasPassedTheOldTip(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)

	bob.CommitFile(repotest.Script, "bob\n")
	carol.CommitFile(repotest.Script, "carol\n")
	// The hook runs between carol's listing of refs and her pack.
	carol.WriteFile(".git/hooks/pre-push", fmt.Sprintf("#!/bin/sh\nHOME='%s' git -C '%s' push origin main\n", bob.Home, bob.Directory))
	carol.Run("chmod", "+x", ".git/hooks/pre-push")
	carol.RunExpectingFailure("(ref_moved: ", "git", "push", "origin", "main")

	alice.CommitFile(repotest.Script, "alice 1\n")
	alice.RunGit("push", "origin", "main")
	alice.CommitFile(repotest.Script, "alice 2\n")
	command := fmt.Sprintf("%s %s refs/heads/main\x00report-status", alice.GetRevision("HEAD~"), alice.GetRevision("HEAD"))
	alice.Run("sh", "-c", "echo HEAD | git pack-objects --quiet --revs --stdout > .git/all.pack")
	body := fmt.Sprintf("%04x%s0000%s", len(command)+4, command, alice.ReadFile(".git/all.pack"))
	var reply strings.Builder
	client := repository.NewClient("alice", "c")
	require.NoError(t, client.PostGit(t.Context(), client.GetReplicaURL(), "git-receive-pack", strings.NewReader(body), func(report io.Reader) error {
		_, err := io.Copy(&reply, report)
		return err
	}))
	require.Contains(t, reply.String(), "ng refs/heads/main no_quorum: ")
}

func TestRepeatedSubmitThatHasLandedIsNotProvisional(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	clone := repository.Clone("carol", "c")
	clone.RunGit("lfs", "lock", repotest.HarborMap)
	clone.CommitFile(repotest.HarborMap, "harbor 1")
	landed := repotest.SubmitHead(t, clone)
	repotest.RequireChain(t, repository.NewClient("carol", "c"), repotest.HarborMap, landed)
	bob := repository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)

	// The second repetition follows another user's provisional push to the branch.
	for index := range 2 {
		if output := clone.RunGit("push", "origin", "HEAD:refs/for/main"); !strings.Contains(output, landed) || strings.Contains(output, "provisional") {
			t.Fatalf("expected repetition %d to name %s and not to be provisional:\n%s", index, landed, output)
		}
		bob.CommitFile("bob.txt", fmt.Sprintln(index))
		repotest.PushProvisionally(t, bob, "main")
	}
}

// The second cut begins after c has learned of the majority's commits, and before it has replayed its own.
func TestTrunkTakesProvisionalPushesAfterAnInterruptedReplay(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{
		".gitattributes": "*.csv filter=lfs -text -lockable\n*.umap filter=lfs -text lockable\n", repotest.HarborMap: "harbor 0", repotest.CastleMap: "castle 0",
	})
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	carol.CommitFile("prices.csv", "sword,10\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.RunGit("lfs", "lock", repotest.HarborMap)
	edit := alice.CommitFile(repotest.HarborMap, "harbor 1")
	alice.RunGit("push")
	resumeReplay := stallReplay(t, cluster.GetReplica("c"), "sword,10\n")
	cluster.Heal()
	testcluster.WaitUntil(t, "the edit at c", func() bool {
		branch, isStale, _ := repository.NewClient("carol", "c").GetBranch(t.Context(), "main")
		return !isStale && branch.Tip == edit
	})
	repotest.CutOffReplicaC(cluster)
	resumeReplay()

	carol.CommitFile("pushed.txt", "text\n")
	repotest.PushProvisionally(t, carol, "main")
	last := carol.CommitFile("submitted.txt", "text\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/for/main")
	carol.CommitFile(repotest.CastleMap, "castle 1")
	carol.RunExpectingFailure("cannot reach a majority", "git", "push")

	cluster.Heal()
	repotest.WaitForCommitOnMain(t, alice, last)
	alice.RunGit("merge", "--ff-only")
	repotest.RequireContent(t, alice, repotest.HarborMap, "harbor 1")
}

func TestConcurrentProvisionalSubmitsAllLand(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	carol := repository.Clone("carol", "c")
	commits := make([]string, 8)
	for index := range commits {
		carol.RunGit("reset", "--hard", base)
		commits[index] = carol.CommitFile(fmt.Sprintf("%d.txt", index), "text\n")
	}
	repotest.CutOffReplicaC(cluster)

	var submits errgroup.Group
	for _, commit := range commits {
		submits.Go(func() error {
			_, err := carol.TryRun("git", "push", "--no-verify", "origin", commit+":refs/for/main")
			return err
		})
	}
	require.NoError(t, submits.Wait())
	carol.RunGit("fetch")
	require.Equal(t, fmt.Sprint(len(commits)), carol.RunGit("rev-list", "--count", "--first-parent", base+"..origin/main"))
	cluster.Heal()
	repotest.WaitForCommitOnMain(t, repository.Clone("alice", "a"), carol.GetRevision("origin/main"))
}

// The cut begins after the follower has applied a large push, and while it is still pulling the objects.
func TestProvisionalPushesBuildOnTheLastTipThatTheReplicaCanServe(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", leader), repository.Clone("carol", follower)
	setRate := func(bytesPerSecond int64) {
		for _, other := range cluster.Replicas {
			if other.Name != follower {
				cluster.GetLink(other.Name, follower).Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
			}
		}
	}
	setRate(256 << 10)
	var text strings.Builder
	for range 6 {
		text.WriteString(generateLargeText())
	}
	large := alice.CommitFile("large.txt", text.String())
	alice.RunGit("push")
	testcluster.WaitUntil(t, "the large push at the follower", func() bool {
		branch, _, _ := repository.NewClient("carol", follower).GetBranch(t.Context(), "main")
		return branch.Tip == large
	})
	cluster.Partition(follower)
	cluster.WaitForQuorumLoss(follower)

	carol.RunGit("pull")
	carol.CommitFile("side.txt", "text\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/side")
	repotest.PushProvisionally(t, carol, "main")
	last := carol.CommitFile("submitted.txt", "text\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/for/main")

	setRate(0)
	cluster.Heal()
	repotest.WaitForCommitOnMain(t, alice, last)
	repotest.WaitForCommitOnMain(t, alice, large)
}
