package submit_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestSubmitsFromThreeOfficesAllLandWithoutARetry(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	const clonesPerUser = 4
	var clones []*testcluster.Shell
	for user, replica := range repotest.ReplicaOfUser {
		for range clonesPerUser {
			clone := repository.Clone(user, replica)
			clone.CommitFile(fmt.Sprintf("Props/%d.uasset", len(clones)), fmt.Sprint("prop ", len(clones)))
			clones = append(clones, clone)
		}
	}
	var submits sync.WaitGroup
	for _, clone := range clones {
		submits.Go(func() {
			if output, err := clone.TryRun("git", "push", "origin", "HEAD:refs/for/main"); err != nil {
				t.Errorf("submit failed: %v\n%s", err, output)
			}
		})
	}
	submits.Wait()

	result := repository.Clone("alice", "b")
	result.RunGit("fsck", "--strict")
	if count := result.RunGit("rev-list", "--count", "--no-merges", "main"); count != fmt.Sprint(len(clones)+1) {
		t.Errorf("main has %s commits; expected %d", count, len(clones)+1)
	}
	for index := range clones {
		path := fmt.Sprintf("Props/%d.uasset", index)
		repotest.RequireContent(t, result, path, fmt.Sprint("prop ", index))
		repotest.RequireChain(t, repository.NewClient("bob", "c"), path, result.RunGit("log", "-1", "--format=%H", "--", path))
	}
}

func TestMergedSubmitKeepsItsCommitsReleasesItsLockAndLandsOnce(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "c")
	bob.RunGit("lfs", "lock", repotest.HarborMap)
	bob.CommitFile(repotest.HarborMap, "harbor 1")
	bob.CommitFile(repotest.HarborMap, "harbor 2")
	tip := alice.CommitFile(repotest.Script, "unrelated\n")
	alice.RunGit("push")

	landed := repotest.SubmitHead(t, bob, "-o", "unlock")
	if repeated := repotest.SubmitHead(t, bob, "-o", "unlock"); repeated != landed {
		t.Errorf("the repeated submit gave %s; expected %s", repeated, landed)
	}
	alice.RunGit("pull")
	repotest.RequireChain(t, repository.NewClient("carol", "b"), repotest.HarborMap, bob.GetRevision("HEAD~"), bob.GetRevision("HEAD"))
	repotest.RequireHolders(t, repository.NewClient("carol", "b"))
	repotest.RequireContent(t, alice, repotest.Script, "unrelated\n")
	const format = "--format=%an %ae %at %s"
	require.Equal(t, bob.RunGit("log", "-1", format), alice.RunGit("log", "-1", format))
	require.Equal(t, []string{landed, tip, bob.GetRevision("HEAD")}, strings.Fields(alice.RunGit("log", "-1", "--format=%H %P")))
}

func TestSubmittedCommitDoesNotLandAgainAfterItWasRevertedOrEdited(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	original := alice.ReadFile(repotest.Script)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	bob.CommitFile(repotest.Script, "bob\n")
	repotest.SubmitHead(t, bob)

	for _, content := range []string{original, "alice\n"} {
		alice.RunGit("pull")
		alice.CommitFile(repotest.Script, content)
		alice.RunGit("push")
		bob.CommitFile("bob.txt", content) // He has not pulled, so he sends his first commit again.
		repotest.SubmitHead(t, bob)
		alice.RunGit("pull")
		repotest.RequireContent(t, alice, repotest.Script, content)
		repotest.RequireContent(t, alice, "bob.txt", content)
	}
}

func TestSubmitIsRefusedForOverlapOrAMissingLock(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	tip := alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push")

	bob.CommitFile(repotest.Script, "bob\n")
	bob.RunExpectingFailure(repotest.Script+" also changed on branch main", "git", "push", "origin", "HEAD:refs/for/main")
	bob.RunGit("reset", "--hard", "HEAD~")
	bob.CommitFile(repotest.HarborMap, "harbor 1")
	bob.RunExpectingFailure("without holding its lock", "git", "push", "origin", "HEAD:refs/for/main")
	bob.RunExpectingFailure("not on the server", "git", "push", "origin", "HEAD:refs/for/absent")
	if listing := bob.RunGit("ls-remote", "--refs", "origin"); listing != tip+"\trefs/heads/main" {
		t.Errorf("refs = %q; expected only main at %s", listing, tip)
	}
}

func TestSubmitWithAMergeLandsAsAMerge(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	bob.CommitFile("bob.txt", "bob\n")
	alice.CommitFile(repotest.Script, "first\n")
	alice.RunGit("push")
	bob.RunGit("pull", "--no-rebase", "--no-edit")
	alice.CommitFile(repotest.Script, "second\n")
	alice.RunGit("push")

	repotest.SubmitHead(t, bob)
	alice.RunGit("pull")
	alice.RunGit("merge-base", "--is-ancestor", bob.GetRevision("HEAD"), "HEAD")
	repotest.RequireContent(t, alice, repotest.Script, "second\n")
	repotest.RequireContent(t, alice, "bob.txt", "bob\n")
}

// Only an anchor shows that the first submit has raised the trunk's position. A
// later submit of the same batch that missed it would pass as a carry.
func TestSubmitCannotMoveAFileBackPastACarryInItsBatch(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	leader := cluster.WaitForLeader("a")
	alice := repository.Clone("alice", leader)
	alice.RunGit("lfs", "lock", repotest.HarborMap)
	edit := alice.CommitFile(repotest.HarborMap, "harbor 1")
	revert := alice.CommitFile(repotest.HarborMap, "harbor 0")
	alice.RunGit("push", "-o", "unlock", "origin", "HEAD:refs/heads/props")
	alice.RunGit("reset", "--hard", base)
	alice.RunGit("commit", "--allow-empty", "-m", "Take the revert", "-m", "Causal-Carry: "+revert)
	carry := alice.GetRevision("HEAD")
	alice.RunGit("reset", "--hard", base)
	unrelated := alice.CommitFile(repotest.Script, "unrelated\n")
	alice.RunGit("reset", "--hard", base)
	stale := alice.CommitFile(repotest.HarborMap, "harbor 1")

	// The first submit is in flight while the other two form a batch. Any other order must be right too.
	for _, other := range cluster.Replicas {
		if other.Name != leader {
			repotest.DelayLink(cluster, leader, other.Name)
		}
	}
	var submits sync.WaitGroup
	var carryOutput string
	var carryError error
	for _, commit := range []string{unrelated, carry, stale} {
		submits.Go(func() {
			if output, err := alice.TryRun("git", "push", "--no-verify", "origin", commit+":refs/for/main"); commit == carry {
				carryOutput, carryError = output, err
			}
		})
		time.Sleep(60 * time.Millisecond)
	}
	submits.Wait()
	alice.RunGit("fetch")
	carried := alice.RunGit("rev-list", "--grep", revert, "origin/main")
	if carryError != nil {
		// The stale submit has overtaken the carry, whose merge would then keep the older link.
		require.Contains(t, carryOutput, "[remote rejected]")
		require.Empty(t, carried)
		alice.RunGit("merge-base", "--is-ancestor", stale, "origin/main")
		return
	}
	if carried == "" || alice.RunGit("rev-list", carried+"..origin/main", "--", repotest.HarborMap) != "" {
		t.Errorf("expected main to have the carry, and after it no return to the content of %s:\n%s", edit, alice.RunGit("log", "--stat", "origin/main"))
	}
}

// startProvisionalSubmit returns with replica c cut off, after it has merged and journaled
// carol's edit of script. The content before that edit is original.
func startProvisionalSubmit(t *testing.T) (cluster *testcluster.Cluster, repository *testcluster.Repository, carol *testcluster.Shell, original string) {
	t.Helper()
	cluster = repotest.StartPartitionableCluster(t)
	repository, _ = repotest.SeedRepository(cluster)
	carol, bob := repository.Clone("carol", "c"), repository.Clone("bob", "c")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")
	repotest.CutOffReplicaC(cluster)
	original = carol.ReadFile(repotest.Script)
	carol.CommitFile(repotest.Script, "carol\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/for/main")
	return cluster, repository, carol, original
}

func TestReplayOfASubmitThatWasRepeatedAtAnotherReplicaKeepsItsRevert(t *testing.T) {
	t.Parallel()
	cluster, repository, carol, original := startProvisionalSubmit(t)
	alice := repository.Clone("alice", "a")
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	carol.RunGit("remote", "set-url", "origin", repository.GetURL("a"))
	repotest.SubmitHead(t, carol)
	alice.RunGit("pull")
	revert := alice.CommitFile(repotest.Script, original)
	alice.RunGit("push")

	repotest.HealAndWaitForEmptyJournal(t, cluster)

	alice.RunGit("fetch")
	require.Equal(t, alice.GetRevision(revert+"^{tree}"), alice.GetRevision("origin/main^{tree}"))
	require.Empty(t, repotest.ListDiverged(t, repository, "carol"))
}

func TestProvisionalSubmitDoesNotLandAgainBeforeOrAfterItsReplay(t *testing.T) {
	t.Parallel()
	cluster, repository, carol, original := startProvisionalSubmit(t)
	bob := repository.Clone("bob", "c")
	revert := bob.CommitFile(repotest.Script, original)
	repotest.PushProvisionally(t, bob, "main")
	landed := bob.GetRevision("HEAD~")
	require.Equal(t, landed, repotest.SubmitHead(t, carol))
	repotest.RequireMainAt(t, carol, revert)

	cluster.Heal()
	repotest.WaitForCommitOnMain(t, repository.Clone("alice", "a"), revert)
	carol.RunGit("remote", "set-url", "origin", repository.GetURL("a"))
	require.Equal(t, landed, repotest.SubmitHead(t, carol))
	repotest.RequireMainAt(t, carol, revert)
}

func TestSubmitDoesNotLandAgainIfItsProvisionalCommitWasPushedElsewhere(t *testing.T) {
	t.Parallel()
	cluster, repository, carol, original := startProvisionalSubmit(t)
	bob := repository.Clone("bob", "c")
	revert := bob.CommitFile(repotest.Script, original)
	bob.RunGit("push", repository.GetURL("a"), "main")

	cluster.Heal()
	cluster.WaitForReplicas("c")
	require.Equal(t, bob.GetRevision("HEAD~"), repotest.SubmitHead(t, carol)) // It waits for the replay.
	repotest.RequireMainAt(t, carol, revert)
}

func TestSubmitThatAReplicaRetriesNamesTheRevisionThatLanded(t *testing.T) {
	t.Parallel()
	t.Run("rebase", func(t *testing.T) { testRetriedSubmit(t, false) })
	t.Run("merge", func(t *testing.T) { testRetriedSubmit(t, true) })
}

// The leader lands a forwarded submit and a later push, and dies before its reply gets through.
func testRetriedSubmit(t *testing.T, hasMerge bool) {
	t.Helper()
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", leader), repository.Clone("bob", follower), repository.Clone("carol", follower)
	bob.CommitFile("bob.txt", "bob\n")
	before := repotest.SubmitHead(t, bob) // It opens the connection that the next submit is forwarded on.
	carol.CommitFile("carol.txt", "carol\n")
	if hasMerge {
		carol.RunGit("reset", "--hard", carol.RunGit("commit-tree", "-m", "Merge", "-p", "HEAD~", "-p", "HEAD", "HEAD^{tree}"))
	}
	carol.WriteFile(".git/hooks/pre-push", "#!/bin/sh\ntouch advertised\nwhile [ ! -e cut ]; do sleep 0.01; done\n")
	carol.Run("chmod", "+x", ".git/hooks/pre-push")
	alice.CommitFile("alice.txt", "alice\n")
	output := make(chan string, 1)
	go func() {
		text, _ := carol.TryRun("git", "push", "origin", "HEAD:refs/for/main")
		output <- text
	}()
	carol.Run("sh", "-c", "while [ ! -e advertised ]; do sleep 0.01; done")
	cluster.GetLink(leader, follower).SetCut(true)
	carol.WriteFile("cut", "")

	var landed api.Branch
	testcluster.WaitUntil(t, "the submit has landed, or has ended", func() bool {
		hasEnded := len(output) > 0 // Read first, so that landed is not older than the submit's end.
		landed, _, _ = repository.NewClient("alice", leader).GetBranch(t.Context(), "main")
		return landed.Tip != "" && (landed.Tip != before || hasEnded)
	})
	repotest.SubmitHead(t, alice)
	cluster.GetReplica(leader).Kill()
	// On a slow machine the follower notices the cut first, and the submit is provisional or in doubt.
	if text := <-output; !strings.Contains(text, "provisional") && !strings.Contains(text, "may or may not") {
		require.Contains(t, text, api.SubmittedPrefix+landed.Tip)
	}
}

// The merge of the carry would undo the delete.
func TestCutOffReplicaRefusesASubmittedCarryOfADeletedFile(t *testing.T) {
	t.Parallel()
	const dockMap = "Maps/Dock.umap"
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "c"), repository.Clone("carol", "c")
	alice.CommitFile(dockMap, "dock 1")
	alice.RunGit("push")
	alice.RunGit("lfs", "lock", dockMap)
	alice.RunGit("rm", dockMap)
	alice.RunGit("commit", "-m", "Delete the dock")
	alice.RunGit("push", "-o", "unlock")
	carol.CommitFile(dockMap, "dock 1")
	repotest.CutOffReplicaC(cluster)

	output, err := carol.TryRun("git", "push", "--no-verify", "origin", "HEAD:refs/for/main")
	require.Error(t, err)
	repotest.HealAndReplay(cluster, carol)
	require.Equal(t, alice.GetRevision("HEAD")+"\trefs/heads/main", carol.RunGit("ls-remote", "--refs", "origin"))
	require.Contains(t, output, "cannot reach a majority")
	require.Contains(t, output, dockMap+" was changed without holding its lock, by a merge that does not keep its latest version")
}

func TestSubmitFastForwardsOnlyIfTheTipIsOnItsFirstParentLine(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "a")
	first := alice.CommitFile("alice.txt", "alice\n")
	require.Equal(t, first, repotest.SubmitHead(t, alice))
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("pull", "--no-edit")

	landed := repotest.SubmitHead(t, bob)

	bob.RunGit("fetch")
	require.Equal(t, []string{landed, first, bob.GetRevision("HEAD")}, strings.Fields(bob.RunGit("log", "-1", "--format=%H %P", "origin/main")))
}

// The second submit has two merge bases with the branch: the first submit, and the tip that was pulled before that landed.
func TestSubmitWithTwoMergeBasesLands(t *testing.T) {
	t.Parallel()
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "a")
	alice.CommitFile("alice.txt", "alice\n")
	repotest.SubmitHead(t, alice)
	first := bob.CommitFile("bob.txt", "first\n")
	bob.RunGit("pull", "--no-edit")
	bob.RunGit("push", "origin", first+":refs/for/main")
	bob.CommitFile("bob.txt", "second\n")

	repotest.SubmitHead(t, bob)

	alice.RunGit("pull")
	repotest.RequireContent(t, alice, "alice.txt", "alice\n")
	repotest.RequireContent(t, alice, "bob.txt", "second\n")
}
