package provisional_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// waitForAdvertisedMain returns once no provisional push hides committedTip at the clone's replica.
func waitForAdvertisedMain(t *testing.T, clone *testcluster.Shell, committedTip string) {
	t.Helper()
	testcluster.WaitUntil(t, "main is advertised at "+committedTip, func() bool {
		return strings.HasPrefix(clone.RunGit("ls-remote", "origin", "refs/heads/main"), committedTip)
	})
}

func TestReplayDoesNotRecreateABranchThatTheMajorityDeleted(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	carol := repository.Clone("carol", "c")
	// A deletion before the provisional push does not count.
	carol.RunGit("push", "origin", "HEAD:refs/heads/reused")
	carol.RunGit("push", "origin", ":reused")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	commit := carol.CommitFile("new.txt", "new\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/deleted")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/reused")
	// The majority has the same push, as it does if the outcome was in doubt.
	carol.RunGit("push", repository.GetURL("a"), "HEAD:refs/heads/deleted")
	carol.RunGit("push", repository.GetURL("a"), ":deleted")

	repotest.HealAndReplay(cluster, carol)
	require.Equal(t, commit+"\trefs/heads/reused", carol.RunGit("ls-remote", repository.GetURL("a"), "deleted", "reused"))
	diverged := repotest.ListDiverged(t, repository, "carol")
	require.Len(t, diverged, 1)
	require.Equal(t, commit, diverged[0].Revision)
}

func TestFailingReplayDelaysOnlyItsBranchAndReportsItsCause(t *testing.T) {
	t.Parallel()
	// The line merge of the first push fails until this directory exists.
	temporaryDirectory := filepath.Join(t.TempDir(), "missing")
	cluster := testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, GetEnvironment: func(string) []string { return []string{"TMPDIR=" + temporaryDirectory} },
	})
	repository, base := repotest.SeedRepository(cluster)
	otherRepository, _ := repotest.SeedRepository(cluster)
	alice, carol, bob := repository.Clone("alice", "a"), repository.Clone("carol", "c"), otherRepository.Clone("bob", "c")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	carol.CommitFile(repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	repotest.PushProvisionally(t, carol, "main")
	dependent := carol.CommitFile("second.txt", "second\n")
	repotest.PushProvisionally(t, carol, "main", "main:served")
	carol.RunGit("switch", "-c", "side", base)
	side := carol.CommitFile("side.txt", "side\n")
	repotest.PushProvisionally(t, carol, "side")
	unrelated := bob.CommitFile("bob.txt", "bob\n")
	repotest.PushProvisionally(t, bob, "main")
	alice.CommitFile(repotest.Script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("push")

	repotest.HealAndReplay(cluster, bob)
	repotest.WaitForCommitOnMain(t, otherRepository.Clone("alice", "a"), unrelated)
	require.Contains(t, alice.RunGit("ls-remote", "origin", "side"), side)
	carol.RunGit("switch", "main")
	carol.CommitFile("third.txt", "third\n")
	waitForAdvertisedMain(t, carol, alice.GetRevision("HEAD"))
	// The replica still serves the provisional tip of this branch, so the push names an uncommitted old tip.
	require.Contains(t, carol.RunGit("ls-remote", "origin", "served"), dependent)
	servedRefusal := carol.RunExpectingFailure("failed to replay the provisional push of carol to main", "git", "push", "origin", "main:served")
	require.NotContains(t, servedRefusal, "has moved")
	carol.RunGit("pull", "--no-rebase", "--no-edit")
	repotest.RequireContent(t, carol, repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	refusal := carol.RunExpectingFailure("failed to replay the provisional push of carol to main", "git", "push")
	require.NotContains(t, refusal, "has moved")
	require.Contains(t, cluster.GetReplica("c").ReadLog(), temporaryDirectory)

	require.NoError(t, os.Mkdir(temporaryDirectory, 0o700))
	repotest.WaitForCommitOnMain(t, alice, dependent)
	require.Empty(t, repotest.ListDiverged(t, repository, ""))
}

// startClusterWithBlockedMerge kills the first line merge if failsOnce is set. The next one creates blockedDirectory, and waits for its removal.
func startClusterWithBlockedMerge(t *testing.T, failsOnce bool) (_ *testcluster.Cluster, blockedDirectory string) {
	t.Helper()
	gitPath, err := exec.LookPath("git")
	require.NoError(t, err)
	directory := t.TempDir()
	wrapper := fmt.Sprintf(`#!/bin/sh
case "$*" in *merge-file*)
	%[3]t && mkdir '%[1]s/failed' 2>/dev/null && kill -KILL $$
	mkdir '%[1]s/started' 2>/dev/null && mkdir '%[1]s/blocked'
	while [ -d '%[1]s/blocked' ]; do sleep 0.1; done
esac
exec '%[2]s' "$@"
`, directory, gitPath, failsOnce)
	// A child process writes the executable, so that no concurrent fork inherits a writable descriptor (ETXTBSY).
	testcluster.NewShell(t).Run("sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2"`, "sh", wrapper, filepath.Join(directory, "git"))
	cluster := testcluster.Start(t, testcluster.Options{
		ProxyAllLinks: true, GetEnvironment: func(string) []string { return []string{"PATH=" + directory + ":" + os.Getenv("PATH")} },
	})
	blockedDirectory = filepath.Join(directory, "blocked")
	t.Cleanup(func() { _ = os.Remove(blockedDirectory) })
	return cluster, blockedDirectory
}

func waitForBlockedMerge(t *testing.T, blockedDirectory string) {
	t.Helper()
	testcluster.WaitUntil(t, "a line merge is blocked", func() bool {
		_, err := os.Stat(blockedDirectory)
		return err == nil
	})
}

func TestReplaySendsItsObjectsOnceDespiteAConflict(t *testing.T) {
	t.Parallel()
	cluster, blockedDirectory := startClusterWithBlockedMerge(t, false)
	// Retransmitted datagrams would count as sent bytes.
	cluster.UpdateLinks(func(conditions *netem.Conditions) { conditions.BlocksUDP = true })
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	for index := range 8 {
		carol.CommitFile(fmt.Sprintf("large%d.txt", index), generateLargeText())
	}
	commit := carol.CommitFile(repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	repotest.PushProvisionally(t, carol, "main")
	packs, _ := filepath.Glob(filepath.Join(cluster.GetReplica("c").DataDirectory, "provisional", "*", "*.pack"))
	require.Len(t, packs, 1)
	pack, err := os.Stat(packs[0])
	require.NoError(t, err)
	alice.CommitFile(repotest.Script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("push")
	cluster.Heal()
	waitForBlockedMerge(t, blockedDirectory)
	alice.CommitFile("later.txt", "later\n")
	testcluster.WaitUntil(t, "alice has moved main during the first attempt", func() bool {
		output, err := alice.TryRun("git", "push")
		return err == nil && !strings.Contains(output, "provisional")
	})
	// Each attempt now waits for a, the only other voter.
	require.NoError(t, cluster.GetReplica("b").Stop())
	cluster.WaitForReplicas("a", "c")
	earlierBytes := cluster.GetLink("c", "a").GetSentBytes()

	require.NoError(t, os.Remove(blockedDirectory))

	repotest.WaitForCommitOnMain(t, alice, commit)
	require.Less(t, cluster.GetLink("c", "a").GetSentBytes()-earlierBytes, pack.Size()*17/10)
}

func TestFetchHasTheProvisionalTipAfterOneFailedReplay(t *testing.T) {
	t.Parallel()
	cluster, blockedDirectory := startClusterWithBlockedMerge(t, true)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	commit := carol.CommitFile(repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.CommitFile(repotest.Script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("push")
	cluster.Heal()
	waitForBlockedMerge(t, blockedDirectory)

	carol.RunGit("pull", "--rebase")

	require.NoError(t, os.Remove(blockedDirectory))
	require.Equal(t, commit, carol.GetRevision("HEAD"))
	repotest.WaitForCommitOnMain(t, alice, commit)
}

func TestUnrelatedPushesLandAfterAProvisionalPushThatConflicts(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	bob, admin := repository.Clone("bob", "c"), repository.Clone("admin", "c")
	repotest.CutOffReplicaC(cluster)
	cluster.WaitForReplicas("a", "b")
	carol.CommitFile("helper.txt", "carol\n")
	carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	// A submit, a push of a merge, and a second change of the same file.
	bob.CommitFile("bob.txt", "1\n")
	repotest.PushProvisionally(t, bob, "HEAD:refs/for/main")
	admin.CommitFile("admin.txt", "admin\n")
	admin.RunGit("pull", "--no-edit")
	repotest.PushProvisionally(t, admin, "main")
	bob.RunGit("pull", "--rebase")
	original := bob.CommitFile("bob.txt", "2\n")
	repotest.PushProvisionally(t, bob, "main")
	// These two may need the first push: one changes its file, and one has its author.
	bob.RunGit("rm", "helper.txt")
	bob.RunGit("commit", "--message", "Remove the helper")
	repotest.PushProvisionally(t, bob, "main")
	carol.RunGit("pull")
	carol.CommitFile("later.txt", "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")

	repotest.HealAndReplay(cluster, bob)
	alice.RunGit("pull")
	repotest.RequireContent(t, alice, repotest.Script, "alice\n")
	repotest.RequireContent(t, alice, "bob.txt", "2\n")
	repotest.RequireContent(t, alice, "admin.txt", "admin\n")
	require.NoFileExists(t, alice.GetPath("helper.txt"))
	require.Len(t, repotest.ListDiverged(t, repository, "bob"), 1)
	require.Len(t, repotest.ListDiverged(t, repository, "carol"), 2)
	require.Contains(t, alice.RunGit("ls-remote", "origin", "refs/replayed/c/*"), original)

	// The diverged commits are not in the history of main, so merging them still brings in their changes.
	alice.RunExpectingFailure(
		"CONFLICT",
		"git",
		"pull",
		"--no-edit",
		"origin",
		repotest.ListDiverged(t, repository, "carol")[0].Ref,
	)
	repotest.RequireContent(t, alice, "admin.txt", "admin\n")
}

func TestReplicaThatRestartsWhileCutOffServesItsProvisionalPushes(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	carol := repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	carol.CommitFile("first.txt", "first\n")
	repotest.PushProvisionally(t, carol, "main")
	last := carol.CommitFile("second.txt", "second\n")
	repotest.PushProvisionally(t, carol, "main")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/side")
	replica := cluster.GetReplica("c")
	replica.KillAndWaitForGit()
	packs, _ := filepath.Glob(filepath.Join(replica.DataDirectory, "provisional", "*", "*.pack"))
	require.Len(t, packs, 3)
	require.NoError(t, replica.Start())

	var listing string
	testcluster.WaitUntil(t, "replica c serves refs", func() bool {
		var err error
		listing, err = carol.TryRun("git", "ls-remote", "--heads", "origin")
		return err == nil
	})
	require.Equal(t, 2, strings.Count(listing, last), listing)
	repotest.RequireContent(t, repository.Clone("bob", "c"), "second.txt", "second\n")
}

func TestAdvisedPushKeepsTheDivergedRefIfTheBranchIsRejected(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")
	repotest.HealAndReplay(cluster, carol)
	testcluster.WaitUntil(t, "the push has diverged", func() bool { return len(repotest.ListDiverged(t, repository, "carol")) == 1 })
	_, command, _ := strings.Cut(explain.DescribeDiverged(repotest.ListDiverged(t, repository, "carol")[0], "origin"), "dismiss this:")

	carol.RunExpectingFailure("rejected", "sh", "-c", command)

	require.Len(t, repotest.ListDiverged(t, repository, "carol"), 1)
}
