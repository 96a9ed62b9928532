package provisional_test

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/testing/testcluster"
)

func TestProvisionalPushesSurviveARestartAndAreReplayed(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	alice.RunGit("push", "origin", "main:refs/heads/quiet")
	carol.RunGit("fetch")
	repotest.CutOffReplicaC(cluster)

	// One branch does not move, one is new, and main moves in the same text file.
	fastForward := carol.CommitFile("quiet.txt", "quiet\n")
	repotest.PushProvisionally(t, carol, "HEAD:quiet")
	carol.CommitFile("new.txt", "1\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/new")
	created := carol.CommitFile("new.txt", "2\n")
	repotest.PushProvisionally(t, carol, "HEAD:new")
	carol.RunGit("reset", "--hard", base)
	carol.CommitFile(repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\n9\n")
	repotest.PushProvisionally(t, carol, "main")
	merged := carol.CommitFile("second.txt", "second\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/for/main")
	alice.RunGit("lfs", "lock", repotest.HarborMap)
	edit := alice.CommitFile(repotest.HarborMap, "harbor 1")
	alice.CommitFile(repotest.Script, "1\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	alice.RunGit("push")
	if tip := repository.Clone("bob", "c").GetRevision("HEAD"); tip != merged {
		t.Fatalf("the cut-off office sees main at %s; expected %s", tip, merged)
	}

	cluster.GetReplica("c").Kill()
	cluster.Heal()
	cluster.Restart("c")
	repotest.WaitForCommitOnMain(t, alice, merged)
	alice.RunGit("merge", "--ff-only")
	repotest.RequireContent(t, alice, repotest.Script, "one\n2\n3\n4\n5\n6\n7\n8\nnine\n")
	repotest.RequireContent(t, alice, repotest.HarborMap, "harbor 1")
	repotest.RequireChain(t, repository.NewClient("bob", "b"), repotest.HarborMap, edit)
	if quiet, added := alice.GetRevision("origin/quiet"), alice.GetRevision("origin/new"); quiet != fastForward || added != created {
		t.Errorf("quiet = %s and new = %s; expected %s and %s", quiet, added, fastForward, created)
	}
}

func TestProvisionalPushThatCannotBeReplayedIsKeptAndItsAuthorIsTold(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, base := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	alice.RunGit("push", "origin", "main:refs/heads/deleted", "main:refs/heads/locked", "main:refs/heads/reset")
	carol.RunGit("fetch")
	repotest.CutOffReplicaC(cluster)

	expectedBranches := map[string]string{}
	for branch, path := range map[string]string{"main": repotest.Script, "deleted": "a.txt", "locked": "b.txt", "reset": "c.txt"} {
		carol.RunGit("reset", "--hard", base)
		expectedBranches[carol.CommitFile(path, "carol\n")] = branch
		repotest.PushProvisionally(t, carol, "HEAD:"+branch)
	}
	tip := alice.CommitFile(repotest.Script, "alice\n")
	alice.RunGit("push", "origin", "main", ":deleted", "main:reset")
	alice.RunGit("push", "origin", "+"+base+":reset")
	alice.RunGit("lfs", "lock", "b.txt")
	cluster.Heal()

	var diverged []api.DivergedRef
	testcluster.WaitUntil(t, "a diverged ref for each push", func() bool {
		diverged, _, _ = repository.NewClient("carol", "b").ListDiverged(t.Context(), "carol")
		return len(diverged) == len(expectedBranches)
	})
	for _, kept := range diverged {
		alice.RunGit("fetch", "origin", kept.Ref)
		if !strings.HasPrefix(kept.Ref, "refs/diverged/c/") || expectedBranches[alice.GetRevision("FETCH_HEAD")] != kept.Branch {
			t.Errorf("diverged ref %+v is none of %v", kept, expectedBranches)
		}
	}
	if output := carol.RunGit("fetch"); !strings.Contains(output, diverged[0].Ref) || carol.GetRevision("origin/main") != tip {
		t.Errorf("the fetch did not name %s, or main is not at %s:\n%s", diverged[0].Ref, tip, output)
	}
	alice.RunExpectingFailure("Only its author", "git", "push", "origin", ":"+diverged[0].Ref)
	if output := carol.RunGit("push", "origin", ":"+diverged[0].Ref); !strings.Contains(output, "kept at "+diverged[1].Ref) {
		t.Errorf("the push did not name %s:\n%s", diverged[1].Ref, output)
	}
	repository.Clone("bob", "b").RunGit("fetch", "origin", diverged[0].Revision)
}

// The cut begins between a follower's proposal and its confirmation, so the
// majority commits a push that the follower also journals.
func TestPushInDoubtLandsOnce(t *testing.T) {
	t.Parallel()
	cluster, leader, follower := repotest.StartClusterWithFollower(t)
	repository, _ := repotest.SeedRepository(cluster)
	clone, witness := repository.Clone("carol", follower), repository.Clone("alice", leader)
	commit := clone.CommitFile(repotest.Script, "in doubt\n")
	// The hook runs after the advertisement and holds the push until the cut.
	clone.WriteFile(".git/hooks/pre-push", "#!/bin/sh\ntouch advertised\nwhile [ ! -e cut ]; do sleep 0.01; done\n")
	clone.Run("chmod", "+x", ".git/hooks/pre-push")
	result := make(chan error, 1)
	go func() {
		_, err := clone.TryRun("git", "push")
		result <- err
	}()
	clone.Run("sh", "-c", "while [ ! -e advertised ]; do sleep 0.01; done")
	for _, other := range cluster.Replicas {
		if other.Name != follower {
			cluster.GetLink(other.Name, follower).SetCut(true)
		}
	}
	clone.WriteFile("cut", "")
	if err := <-result; err != nil {
		t.Fatalf("push: %v", err)
	}

	cluster.Heal()
	cluster.WaitForReplicas(follower)
	clone.RunGit("fetch") // waits for the replay
	witness.RunGit("fetch")
	if listing := witness.RunGit("ls-remote", "--refs", "origin"); listing != commit+"\trefs/heads/main" {
		t.Errorf("refs = %q; expected only main at %s", listing, commit)
	}
}

func TestCrashesDuringReplayLandEachPushOnce(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	// Such a push is too large for the log and ends its batch, so each takes a command.
	const pushCount, randomByteCount = 8, 300 << 10
	var last string
	for index := range pushCount {
		content := make([]byte, randomByteCount)
		_, _ = rand.Read(content)
		last = carol.CommitFile(fmt.Sprintf("carol/%d.txt", index), fmt.Sprintf("%x\n", content))
		repotest.PushProvisionally(t, carol, "main")
	}
	alice.CommitFile("alice.txt", "text\n")
	alice.RunGit("push")

	// The delay makes the replay last long enough for each kill to fall inside it.
	for _, other := range []string{"a", "b"} {
		cluster.GetLink(other, "c").Update(func(conditions *netem.Conditions) { conditions.Delay = 60 * time.Millisecond })
	}
	cluster.Heal()
	watcher := repository.NewClient("alice", "a")
	for tip, crashCount := alice.GetRevision("HEAD"), 0; crashCount < 2; crashCount++ {
		testcluster.WaitUntil(t, "a replayed push", func() bool {
			branch, _, err := watcher.GetBranch(t.Context(), "main")
			isAdvanced := err == nil && branch.Tip != tip
			if isAdvanced {
				cluster.GetReplica("c").Kill()
				tip = branch.Tip
			}
			return isAdvanced
		})
		require.NoError(t, cluster.GetReplica("c").Start())
	}
	repotest.WaitForCommitOnMain(t, alice, last)
	if count := alice.RunGit("rev-list", "--count", "--merges", "origin/main"); count != fmt.Sprint(pushCount) {
		t.Errorf("main has %s merges; expected one per push, %d", count, pushCount)
	}
}

// replaceDiskKeepingJournal gives a stopped replica an empty data directory, except for its journal.
func replaceDiskKeepingJournal(t *testing.T, replica *devcluster.Replica) (journalDirectory string) {
	t.Helper()
	files, err := os.ReadDir(replica.DataDirectory)
	for _, file := range files {
		if file.Name() != string(datadir.PartProvisional) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(replica.DataDirectory, file.Name())))
		}
	}
	require.NoError(t, err)
	return filepath.Join(replica.DataDirectory, string(datadir.PartProvisional))
}

func TestJournalIsReplayedFromAnOtherwiseEmptyDiskDespiteADamagedEntry(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	base := repository.Seed(map[string]string{".gitattributes": "*.csv filter=lfs diff=lfs merge=lfs -text -lockable\n"})
	carol := repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	carol.CommitFile("lost.txt", "lost\n")
	repotest.PushProvisionally(t, carol, "HEAD:refs/heads/lost")
	carol.RunGit("reset", "--hard", base)
	carol.CommitFile("prices.csv", "sword,10\n")
	repotest.PushProvisionally(t, carol, "main")
	last := carol.CommitFile(repotest.Script, "second\n")
	repotest.PushProvisionally(t, carol, "main")

	cluster.GetReplica("c").KillAndWaitForGit()
	packs, _ := filepath.Glob(filepath.Join(replaceDiskKeepingJournal(t, cluster.GetReplica("c")), "*", "*.pack"))
	if len(packs) != 3 {
		t.Fatalf("the journal has the packs %q; expected 3", packs)
	}
	require.NoError(t, os.Truncate(packs[0], 40))
	cluster.Heal()
	cluster.Restart("c")
	for _, replica := range []string{"c", "a"} { // A fetch at c waits for the replay.
		clone := repository.Clone("bob", replica)
		repotest.RequireContent(t, clone, "prices.csv", "sword,10\n")
		if listing := clone.RunGit("ls-remote", "--refs", "origin"); listing != last+"\trefs/heads/main" {
			t.Errorf("refs at %s = %q; expected only main at %s", replica, listing, last)
		}
	}
}

// stallReplay makes the replay of the entry with the LFS object content wait on a
// named pipe, until the returned function has written content to it.
func stallReplay(t *testing.T, replica *devcluster.Replica, content string) (resume func()) {
	t.Helper()
	name := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	attachments, _ := filepath.Glob(filepath.Join(replica.DataDirectory, string(datadir.PartProvisional), "*", name))
	require.Len(t, attachments, 1)
	require.NoError(t, filepath.WalkDir(replica.DataDirectory, func(path string, file fs.DirEntry, _ error) error {
		if file == nil || file.Name() != name {
			return nil
		}
		return os.Remove(path)
	}))
	require.NoError(t, syscall.Mkfifo(attachments[0], 0o600))
	return func() { require.NoError(t, os.WriteFile(attachments[0], []byte(content), 0o600)) }
}

func TestStalledReplayDelaysNoOtherBranchNorAnyPushInASecondPartition(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository := cluster.NewRepository()
	base := repository.Seed(map[string]string{
		".gitattributes": "*.csv filter=lfs -text -lockable\n*.umap filter=lfs -text lockable\n", repotest.HarborMap: "harbor 0",
	})
	carol := repository.Clone("carol", "c")
	carol.RunGit("push", "origin", "main:refs/heads/side")
	repotest.CutOffReplicaC(cluster)
	provisional := carol.CommitFile("prices.csv", "sword,10\n")
	repotest.PushProvisionally(t, carol, "main")
	resumeReplay := stallReplay(t, cluster.GetReplica("c"), "sword,10\n")
	cluster.Heal()
	cluster.WaitForReplicas("c")

	carol.RunGit("reset", "--hard", base)
	side := carol.CommitFile(repotest.Script, "side\n")
	require.NotContains(t, carol.RunGit("push", "origin", "HEAD:side"), "provisional")
	// A fetch waits only at the start of the replay, and then sees the provisional tip.
	require.Equal(t, provisional+"\trefs/heads/main\n"+side+"\trefs/heads/side", carol.RunGit("ls-remote", "--refs", "origin"))

	repotest.CutOffReplicaC(cluster)
	carol.CommitFile(repotest.HarborMap, "harbor 1")
	carol.RunExpectingFailure("cannot reach a majority", "git", "push", "origin", "HEAD:side")
	carol.RunGit("reset", "--hard", side)
	second := carol.CommitFile(repotest.Script, "second\n")
	repotest.PushProvisionally(t, carol, "HEAD:side")

	cluster.Heal()
	resumeReplay()
	alice := repository.Clone("alice", "a")
	repotest.WaitForCommitOnMain(t, alice, provisional)
	testcluster.WaitUntil(t, "the second push is replayed", func() bool {
		return strings.HasPrefix(alice.RunGit("ls-remote", "origin", "side"), second)
	})
}

// generateLargeText returns text whose pack is too large for a log entry.
func generateLargeText() string {
	var text strings.Builder
	for text.Len() < 500<<10 {
		text.WriteString(rand.Text() + "\n")
	}
	return text.String()
}

// The replay of a large push waits for a prune, so a prune must not wait for the replay.
func TestGarbageCollectionDuringTheReplayOfLargePushesFinishes(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, carol := repository.Clone("alice", "a"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	var last string
	for range 6 {
		last = carol.CommitFile(repotest.Script, generateLargeText())
		repotest.PushProvisionally(t, carol, "main")
	}
	for _, other := range []string{"a", "b"} {
		cluster.GetLink(other, "c").Update(func(conditions *netem.Conditions) { conditions.Delay = 30 * time.Millisecond })
	}
	cluster.Heal()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	admin := repository.NewClient("admin", "c")
	testcluster.WaitUntil(t, "the last push on main", func() bool {
		_, _ = admin.CollectGarbage(ctx, api.GCRequest{GraceSeconds: new(uint32(0))}) // It is refused until c has a majority.
		branch, _, err := admin.GetBranch(ctx, "main")
		return err == nil && branch.Tip == last
	})
	repotest.WaitForCommitOnMain(t, alice, last)
}
