package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/testcluster"
)

// largePushSize is the size of a Git blob whose pack cannot ride in the log.
const largePushSize = 1 << 20

// getObjectPath returns where a replica's directory store keeps content.
func (w *workload) getObjectPath(cluster *testcluster.Cluster, replicaName, content string) string {
	id := client.HashObject([]byte(content)).OID
	return filepath.Join(cluster.GetReplica(replicaName).DataDirectory, "lfs", "objects", w.Name, id[:2], id)
}

func hasContent(path, expected string) bool {
	content, err := os.ReadFile(path)
	return err == nil && string(content) == expected
}

// runVerify runs a verification that must succeed, and returns its report.
func runVerify(t *testing.T, cluster *testcluster.Cluster) (report api.VerifyReport) {
	t.Helper()
	output := newAdminShell(t, cluster, "a").Run("causald", "verify", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Equal(t, len(cluster.Replicas), len(report.Replicas), "verified replica count")
	return report
}

func TestReplicaThatWasAwayCatchesUpOnObjectsByItself(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	cluster.GetReplica("c").Kill()
	cluster.WaitForLeader("a")
	w.alice.RunGit("switch", "-c", "abandoned")
	abandoned := w.alice.CommitFile("Source/abandoned.txt", strings.ReplaceAll(generateBytes(1, largePushSize), "\x00", " "))
	w.alice.RunGit("push", "origin", "abandoned")
	w.alice.RunGit("push", "origin", ":abandoned")
	w.alice.RunGit("switch", "main")
	w.alice.CommitFile("Source/large.bin", generateBytes(2, largePushSize))
	w.pushEdit("third draft")
	w.pushEdit("fourth draft")

	cluster.Restart("c")
	testcluster.WaitUntil(t, "c has the objects that no client asked it for", func() bool {
		_, err := testcluster.NewShell(t).TryRun("git", "--git-dir", w.getGitPath(cluster, "c"), "cat-file", "-e", abandoned)
		return err == nil && hasContent(w.getObjectPath(cluster, "c", "third draft"), "third draft") &&
			hasContent(w.getObjectPath(cluster, "c", w.content), w.content)
	})
	cluster.GetReplica("a").Kill()
	cluster.GetReplica("b").Kill()
	cluster.WaitForQuorumLoss("c")
	w.requireReadable("c").RunGit("fetch", "origin", abandoned)
}

func (w *workload) getGitPath(cluster *testcluster.Cluster, replicaName string) string {
	return filepath.Join(cluster.GetReplica(replicaName).DataDirectory, "git", w.Name+".git")
}

func TestVerifyRepairsWhatItCanAndFailsOnTheRest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	admin := newAdminShell(t, cluster, "b")
	require.Contains(t, admin.Run("causald", "verify"), "All replicas agree")
	_, err := w.NewClient("alice", "a").Verify(t.Context(), api.VerifyRequest{})
	testcluster.RequireCode(t, err, api.CodeForbidden)

	require.NoError(t, cluster.GetReplica("c").Stop())
	admin.RunExpectingFailure("replica c: not verified", "causald", "verify", "--quick")
	corruptFiles(t, w.getGitPath(cluster, "c"), "objects/pack/*.pack")
	cluster.Restart("c")
	corruptFiles(t, "/", w.getObjectPath(cluster, "b", w.content))
	require.NoError(t, os.Remove(w.getObjectPath(cluster, "a", "first draft")))
	report := runVerify(t, cluster)
	require.Equal(t, 1, report.Replicas[0].FetchedCount, "objects that a fetched")
	require.Equal(t, 1, report.Replicas[1].CorruptCount, "corrupt objects at b")
	require.Equal(t, 1, report.Replicas[2].LinkCount, "links at c")
	for _, replica := range runVerify(t, cluster).Replicas {
		require.Equal(t, 0, replica.CorruptCount+replica.FetchedCount, "damage after the repair")
		w.requireIntact(replica.Name)
	}
	admin.RunGit("--git-dir", w.getGitPath(cluster, "c"), "fsck", "--strict")

	for _, replica := range cluster.Replicas {
		corruptFiles(t, "/", w.getObjectPath(cluster, replica.Name, w.content))
	}
	admin.RunExpectingFailure(client.HashObject([]byte(w.content)).OID, "causald", "verify")
	w.alice.RunGit("lfs", "push", "--all", "origin", "main")
	runVerify(t, cluster)
}

func TestGCDeletesARefusedUploadAndKeepsAnAbandonedEdit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	w.alice.RunGit("switch", "-c", "abandoned")
	abandoned := w.alice.CommitFile(mapPath, "abandoned draft")
	w.alice.RunGit("push", "origin", "abandoned")
	w.alice.RunGit("push", "origin", ":abandoned")
	bob := w.Clone("bob", "b")
	bob.RunGit("config", "lfs.locksverify", "false")
	bob.CommitFile(mapPath, "refused draft")
	bob.RunExpectingFailure("alice", "git", "push")
	refusedPath := w.getObjectPath(cluster, "b", "refused draft")

	admin := newAdminShell(t, cluster, "c")
	admin.Run("causald", "gc")
	require.True(t, hasContent(refusedPath, "refused draft"), "the upload outlives a collection within the grace period")
	admin.Run("causald", "gc", "--grace", "0")
	require.False(t, hasContent(refusedPath, "refused draft"), "the upload outlives the collection")
	for _, replica := range runVerify(t, cluster).Replicas {
		require.Equal(t, 3, replica.LFSObjectCount, "referenced LFS objects")
	}
	carol := w.Clone("carol", "c")
	carol.RunGit("fetch", "origin", abandoned)
	carol.RunGit("checkout", abandoned)
	require.Equal(t, "abandoned draft", carol.ReadFile(mapPath), "the abandoned edit")
}

func TestClusterOnS3SurvivesTheOutageOfOneBucket(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	proxy, err := netem.Listen(testcluster.ReservePorts(t).GetHTTPAddress(0), server.Address, new(netem.Link), new(netem.Link))
	require.NoError(t, err)
	cluster := testcluster.Start(t, testcluster.Options{EditConfig: func(settings *config.Config) {
		settings.S3 = new(server.NewConfig("office-" + settings.Name))
		if settings.Name == "a" {
			settings.S3.Endpoint = "http://" + proxy.GetAddress()
		}
	}})
	w := startWorkload(t, cluster, "a")
	w.pushEdit(generateBytes(3, 17<<20)) // A multipart upload.
	w.requireReadable("b")

	require.NoError(t, proxy.Close())
	w.pushEdit("pushed during the outage")
	w.requireReadable("a")
	newAdminShell(t, cluster, "b").RunExpectingFailure("replica a: ", "causald", "verify", "--quick")

	proxy, err = netem.Listen(proxy.GetAddress(), server.Address, new(netem.Link), new(netem.Link))
	require.NoError(t, err)
	defer proxy.Close()
	refused := []byte("never pushed")
	require.NoError(t, w.NewClient("bob", "a").UploadObject(t.Context(), client.HashObject(refused), strings.NewReader(string(refused))))
	collected, err := w.NewClient("admin", "a").CollectGarbage(t.Context(), api.GCRequest{GraceSeconds: new(uint32(0))})
	require.NoError(t, err)
	require.Equal(t, api.ReplicaCollection{Name: "a", LFSObjectCount: 1, LFSByteCount: int64(len(refused))}, collected.Replicas[0], "collection at a")
	require.Equal(t, 4, runVerify(t, cluster).Replicas[0].LFSObjectCount, "LFS objects at a")
	cluster.GetReplica("b").Kill()
	cluster.GetReplica("c").Kill()
	cluster.WaitForQuorumLoss("a")
	w.requireReadable("a")

	require.NoError(t, proxy.Close())
	err = w.NewClient("bob", "a").UploadObject(t.Context(), client.HashObject(refused), strings.NewReader(string(refused)))
	testcluster.RequireCode(t, err, api.CodeUnavailable)
	require.ErrorContains(t, err, "The S3 bucket of replica a is unavailable")
}
