package submit_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestSubmitLeavesTheQueueWithItsClient(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	branch := refname.BranchID{Repository: repotest.Repository, RefName: refname.DefaultBranch}
	countQueued := func() int { return replica.Submits.CountQueued(branch) }
	resume := replica.PauseMain()
	defer resume()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tip, result := replica.BuildCommit(base, repotest.ContentsByPath{"b.txt": "b"}), make(chan error, 1)
	go func() {
		_, err := replica.PushCommit(ctx, "alice", api.SubmitRefPrefix+"main", tip)
		result <- err
	}()
	testcluster.WaitUntil(t, "the submit is queued", func() bool { return countQueued() == 1 })
	cancel()
	testcluster.WaitUntil(t, "the queue is empty", func() bool { return countQueued() == 0 })
	require.Equal(t, api.CodeUnavailable, api.GetCode(<-result))
	require.Equal(t, base, replica.GetTip(refname.DefaultBranch))
	resume()
	_, err := replica.PushCommit(t.Context(), "alice", api.SubmitRefPrefix+"main", tip)
	require.NoError(t, err)
	require.Equal(t, tip, replica.GetTip(refname.DefaultBranch))
}

func limitLinksFrom(cluster *testcluster.Cluster, sender string, bytesPerSecond int64) {
	for _, other := range cluster.Replicas {
		if other.Name != sender {
			link := cluster.GetLink(sender, other.Name)
			link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
		}
	}
}

func countBytesSentBy(cluster *testcluster.Cluster, sender string) (byteCount int64) {
	for _, other := range cluster.Replicas {
		if other.Name != sender {
			byteCount += cluster.GetLink(sender, other.Name).GetSentBytes()
		}
	}
	return byteCount
}

// hasPackOfSize reports whether a Git pack under directory has at least minSize bytes.
func hasPackOfSize(directory string, minSize int64) (isFound bool) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".pack") {
			info, err := entry.Info()
			isFound = isFound || err == nil && info.Size() >= minSize
		}
		return nil // A temporary file may vanish during the walk.
	})
	return isFound
}

func TestSmallSubmitLandsWhileALargeOneIsReplicated(t *testing.T) {
	t.Parallel()
	const randomByteCount, slowBytesPerSecond = 12 << 20, 256 << 10
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	leader := cluster.WaitForLeader("a")
	alice, bob := repository.Clone("alice", leader), repository.Clone("bob", leader)
	random := make([]byte, randomByteCount)
	_, _ = rand.Read(random)
	text := base64.StdEncoding.EncodeToString(random)
	alice.CommitFile("Data/table.txt", text)
	bob.CommitFile("bob.txt", "bob\n")

	limitLinksFrom(cluster, leader, slowBytesPerSecond)
	initialSentBytes := countBytesSentBy(cluster, leader)
	largeResult := make(chan error, 1)
	go func() {
		_, err := alice.TryRun("git", "push", "origin", "HEAD:refs/for/main")
		largeResult <- err
	}()
	// If the leadership has moved, the replica forwards the pack, and stores it only after the submit has landed.
	testcluster.WaitUntil(t, "the large pack is crossing the links", func() bool {
		return countBytesSentBy(cluster, leader)-initialSentBytes > 1<<20
	})
	require.Equal(t, bob.GetRevision("HEAD"), repotest.SubmitHead(t, bob), "the small submit lands first, as a fast-forward")
	limitLinksFrom(cluster, leader, 0)
	require.NoError(t, <-largeResult)

	// Each replica needs the replicated blob under the rebuilt commit that the log brings.
	for _, replica := range cluster.Replicas {
		clone := repository.Clone("carol", replica.Name)
		repotest.RequireContent(t, clone, "bob.txt", "bob\n")
		require.True(t, clone.ReadFile("Data/table.txt") == text, "the large file at replica %s", replica.Name)
	}
}

func TestLocksOnTheTrunkDoNotWaitForTheObjectsOfOtherFiles(t *testing.T) {
	t.Parallel()
	const randomByteCount, slowBytesPerSecond = 12 << 20, 256 << 10
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	near := cluster.WaitForLeader("a")
	far := map[bool]string{true: "b", false: "c"}[near == "c"]
	alice, bob := repository.Clone("alice", near), repository.NewClient("bob", far)
	repotest.ReleaseLocks(t, bob, repotest.LockPaths(t, bob, repotest.HarborMap)...)
	limitLinksTo := func(bytesPerSecond int64) {
		for _, sender := range cluster.Replicas {
			if sender.Name != far {
				link := cluster.GetLink(sender.Name, far)
				link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
			}
		}
	}

	// The trunk gains a landed edit of repotest.HarborMap and a large file.
	alice.RunGit("switch", "-c", "props")
	locks := repotest.LockPaths(t, repository.NewClient("alice", near), repotest.HarborMap)
	edit := alice.CommitFile(repotest.HarborMap, "harbor 1")
	alice.RunGit("push", "origin", "props")
	repotest.ReleaseLocks(t, repository.NewClient("alice", near), locks...)
	random := make([]byte, randomByteCount)
	_, _ = rand.Read(random)
	alice.CommitFile("Data/table.txt", base64.StdEncoding.EncodeToString(random))
	limitLinksTo(slowBytesPerSecond)
	alice.RunGit("push", "origin", "props:main")

	query := api.CheckRequest{Branch: "main", Paths: []string{repotest.CastleMap, repotest.Script}}
	reply, _, err := bob.CheckFiles(t.Context(), query)
	require.NoError(t, err)
	require.True(t, !reply.Files[0].IsBranchBehind && reply.Files[1].IsMergeable, "files = %+v", reply.Files)
	repotest.LockPaths(t, bob, repotest.CastleMap)
	require.False(t, hasPackOfSize(cluster.GetReplica(far).DataDirectory, randomByteCount), "the large pack has arrived")

	// The stored tip lacks this edit, so a lock that read it there would be refused.
	time.AfterFunc(300*time.Millisecond, func() { limitLinksTo(0) })
	testcluster.WaitUntil(t, "the pack has arrived within a request's time limit", func() bool {
		_, err = bob.Lock(t.Context(), api.LockRequest{Branch: "main", BaseRevision: edit, Paths: []string{repotest.HarborMap}})
		return api.GetCode(err) != api.CodeUnavailable
	})
	require.NoError(t, err)
	repotest.RequireChain(t, bob, repotest.HarborMap, edit)
}

// A link whose blob the server already had is searched for in the history, and is repeated if that takes too long.
func TestLargeSubmitOfNewFilesIsMergedWithItsLinks(t *testing.T) {
	t.Parallel()
	const fileCount = 6000
	repository, _ := repotest.SeedRepository(testcluster.GetShared(t))
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	var stream strings.Builder
	stream.WriteString("commit refs/heads/props\ncommitter a <a@example.com> 0 +0000\ndata 0\nfrom refs/heads/main\n")
	for index := range fileCount {
		fmt.Fprintf(&stream, "M 644 inline Props/%d.bin\ndata 27\n\x00%s\n", index, rand.Text())
	}
	command := alice.NewCommand(t.Context(), "git", "fast-import", "--quiet")
	command.Stdin = strings.NewReader(stream.String())
	require.NoError(t, command.Run())
	bob.CommitFile("bob.txt", "bob\n")
	repotest.SubmitHead(t, bob)

	alice.RunGit("push", "--no-verify", "origin", "props:refs/for/main")
	bob.RunGit("fetch")
	lastPath := fmt.Sprintf("Props/%d.bin", fileCount-1)
	carol := repository.NewClient("carol", "c")
	repotest.RequireChain(t, carol, lastPath, alice.GetRevision("props"))
	// A squash has the content without the ancestry, which is enough only for a link that is not repeated.
	squash := bob.RunGit("commit-tree", "-p", "HEAD", "-m", "Squash", "origin/main^{tree}")
	bob.RunGit("push", "--no-verify", "origin", squash+":refs/heads/squash")
	_, err := carol.Lock(t.Context(), api.LockRequest{Branch: "squash", BaseRevision: squash, Paths: []string{lastPath}})
	require.NoError(t, err)
}
