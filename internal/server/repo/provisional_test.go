package repo_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/netem"
	"causal.example/causal/internal/testing/testcluster"
)

func startPartitionableCluster(t *testing.T) *testcluster.Cluster {
	t.Helper()
	return testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
}

func startClusterWithFollower(t *testing.T) (cluster *testcluster.Cluster, leader, follower string) {
	t.Helper()
	cluster = startPartitionableCluster(t)
	if leader = cluster.WaitForLeader("a"); leader == "c" {
		return cluster, leader, "b"
	}
	return cluster, leader, "c"
}

// delayLink makes the receiver's state lag.
func delayLink(cluster *testcluster.Cluster, sender, receiver string) {
	cluster.GetLink(sender, receiver).Update(func(conditions *netem.Conditions) { conditions.Delay = 200 * time.Millisecond })
}

func cutOffReplicaC(cluster *testcluster.Cluster) {
	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a", "b") // If c was the leader, they need an election.
}

func pushProvisionally(t *testing.T, clone *testcluster.Shell, arguments ...string) {
	t.Helper()
	if output := clone.RunGit(append([]string{"push", "origin"}, arguments...)...); !strings.Contains(output, "stored in this office only") {
		t.Fatalf("the push was not announced as provisional:\n%s", output)
	}
}

// waitForCommitOnMain fetches until main contains commit.
func waitForCommitOnMain(t *testing.T, clone *testcluster.Shell, commit string) {
	t.Helper()
	testcluster.WaitUntil(t, "commit "+commit+" on main", func() bool {
		clone.RunGit("fetch")
		_, err := clone.TryRun("git", "merge-base", "--is-ancestor", commit, "origin/main")
		return err == nil
	})
}

func TestCutOffReplicaRefusesWhatNeedsAMajorityAndServesTheRest(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	clone, carol := repository.Clone("carol", "c"), repository.NewClient("carol", "c")
	held := lockPaths(t, carol, harborMap)
	clone.CommitFile(script, "side\n")
	clone.RunGit("push", "origin", "HEAD:refs/heads/side")
	clone.RunGit("reset", "--hard", base)
	cutOffReplicaC(cluster)

	_, err := carol.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{castleMap}})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	_, err = carol.Release(t.Context(), api.ReleaseRequest{LockIDs: []string{held[0].ID}})
	testcluster.RequireCode(t, err, api.CodeNoQuorum)
	for _, refspec := range []string{":side", "+HEAD:side", "HEAD:refs/tags/v1", "HEAD:refs/heads/side/nested", "HEAD:refs/heads/Side"} {
		clone.RunExpectingFailure("cannot reach a majority", "git", "push", "origin", refspec)
	}
	clone.CommitFile(harborMap, "harbor 1")
	for _, refspec := range []string{"main", "HEAD:refs/heads/new", "HEAD:refs/for/main"} {
		clone.RunExpectingFailure("cannot reach a majority", "git", "push", "origin", refspec)
	}
	requireHolders(t, carol, "carol "+harborMap)
	requireContent(t, repository.Clone("bob", "c"), harborMap, "harbor 0")

	cluster.Heal()
	cluster.WaitForReplicas("c")
	requireChain(t, carol, harborMap)
}

func TestCutOffReplicaCallsABranchMovedOnlyIfItHasPassedTheOldTip(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)

	bob.CommitFile(script, "bob\n")
	carol.CommitFile(script, "carol\n")
	// The hook runs between carol's listing of refs and her pack.
	carol.WriteFile(".git/hooks/pre-push", fmt.Sprintf("#!/bin/sh\nHOME='%s' git -C '%s' push origin main\n", bob.Home, bob.Directory))
	carol.Run("chmod", "+x", ".git/hooks/pre-push")
	carol.RunExpectingFailure("(ref_moved: ", "git", "push", "origin", "main")

	alice.CommitFile(script, "alice 1\n")
	alice.RunGit("push", "origin", "main")
	alice.CommitFile(script, "alice 2\n")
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
	cluster := startPartitionableCluster(t)
	repository, _ := seedRepository(cluster)
	clone := repository.Clone("carol", "c")
	clone.RunGit("lfs", "lock", harborMap)
	clone.CommitFile(harborMap, "harbor 1")
	landed := submitHead(t, clone)
	requireChain(t, repository.NewClient("carol", "c"), harborMap, landed)
	bob := repository.Clone("bob", "c")
	cutOffReplicaC(cluster)

	// The second repetition follows another user's provisional push to the branch.
	for index := range 2 {
		if output := clone.RunGit("push", "origin", "HEAD:refs/for/main"); !strings.Contains(output, landed) || strings.Contains(output, "provisional") {
			t.Fatalf("expected repetition %d to name %s and not to be provisional:\n%s", index, landed, output)
		}
		bob.CommitFile("bob.txt", fmt.Sprintln(index))
		pushProvisionally(t, bob, "main")
	}
}

// The second cut begins after c has learned of the majority's commits, and before it has replayed its own.
func TestTrunkTakesProvisionalPushesAfterAnInterruptedReplay(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{
		".gitattributes": "*.csv filter=lfs -text -lockable\n*.umap filter=lfs -text lockable\n", harborMap: "harbor 0", castleMap: "castle 0",
	})
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	cutOffReplicaC(cluster)
	carol.CommitFile("prices.csv", "sword,10\n")
	pushProvisionally(t, carol, "main")
	alice.RunGit("lfs", "lock", harborMap)
	edit := alice.CommitFile(harborMap, "harbor 1")
	alice.RunGit("push")
	resumeReplay := stallReplay(t, cluster.GetReplica("c"), "sword,10\n")
	cluster.Heal()
	testcluster.WaitUntil(t, "the edit at c", func() bool {
		branch, isStale, _ := repository.NewClient("carol", "c").GetBranch(t.Context(), "main")
		return !isStale && branch.Tip == edit
	})
	cutOffReplicaC(cluster)
	resumeReplay()

	carol.CommitFile("pushed.txt", "text\n")
	pushProvisionally(t, carol, "main")
	last := carol.CommitFile("submitted.txt", "text\n")
	pushProvisionally(t, carol, "HEAD:refs/for/main")
	carol.CommitFile(castleMap, "castle 1")
	carol.RunExpectingFailure("cannot reach a majority", "git", "push")

	cluster.Heal()
	waitForCommitOnMain(t, alice, last)
	alice.RunGit("merge", "--ff-only")
	requireContent(t, alice, harborMap, "harbor 1")
}

func TestConcurrentProvisionalSubmitsAllLand(t *testing.T) {
	t.Parallel()
	cluster := startPartitionableCluster(t)
	repository, base := seedRepository(cluster)
	carol := repository.Clone("carol", "c")
	commits := make([]string, 8)
	for index := range commits {
		carol.RunGit("reset", "--hard", base)
		commits[index] = carol.CommitFile(fmt.Sprintf("%d.txt", index), "text\n")
	}
	cutOffReplicaC(cluster)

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
	waitForCommitOnMain(t, repository.Clone("alice", "a"), carol.GetRevision("origin/main"))
}

// The cut begins after the follower has applied a large push, and while it is still pulling the objects.
func TestProvisionalPushesBuildOnTheLastTipThatTheReplicaCanServe(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := startClusterWithFollower(t)
	repository, _ := seedRepository(cluster)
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
	pushProvisionally(t, carol, "HEAD:refs/heads/side")
	pushProvisionally(t, carol, "main")
	last := carol.CommitFile("submitted.txt", "text\n")
	pushProvisionally(t, carol, "HEAD:refs/for/main")

	setRate(0)
	cluster.Heal()
	waitForCommitOnMain(t, alice, last)
	waitForCommitOnMain(t, alice, large)
}
