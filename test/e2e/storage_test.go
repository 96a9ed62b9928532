package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/blobstore/s3test"
	"causal.example/causal/internal/config"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testcluster"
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
	requireSuccess(t, json.Unmarshal([]byte(output), &report))
	requireEqual(t, "verified replica count", len(report.Replicas), len(cluster.Replicas))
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
	requireContains(t, admin.Run("causald", "verify"), "All replicas agree")
	_, err := w.NewClient("alice", "a").Verify(t.Context(), api.VerifyRequest{})
	requireCode(t, err, api.CodeForbidden)

	requireSuccess(t, cluster.GetReplica("c").Stop())
	admin.RunExpectingFailure("replica c: not verified", "causald", "verify", "--quick")
	corruptFiles(t, w.getGitPath(cluster, "c"), "objects/pack/*.pack")
	cluster.Restart("c")
	corruptFiles(t, "/", w.getObjectPath(cluster, "b", w.content))
	requireSuccess(t, os.Remove(w.getObjectPath(cluster, "a", "first draft")))
	report := runVerify(t, cluster)
	requireEqual(t, "objects that a fetched", report.Replicas[0].FetchedCount, 1)
	requireEqual(t, "corrupt objects at b", report.Replicas[1].CorruptCount, 1)
	requireEqual(t, "links at c", report.Replicas[2].LinkCount, 1)
	for _, replica := range runVerify(t, cluster).Replicas {
		requireEqual(t, "damage after the repair", replica.CorruptCount+replica.FetchedCount, 0)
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
	requireEqual(t, "the upload outlives a collection within the grace period", hasContent(refusedPath, "refused draft"), true)
	admin.Run("causald", "gc", "--grace", "0")
	requireEqual(t, "the upload outlives the collection", hasContent(refusedPath, "refused draft"), false)
	for _, replica := range runVerify(t, cluster).Replicas {
		requireEqual(t, "referenced LFS objects", replica.LFSObjectCount, 3)
	}
	carol := w.Clone("carol", "c")
	carol.RunGit("fetch", "origin", abandoned)
	carol.RunGit("checkout", abandoned)
	requireEqual(t, "the abandoned edit", carol.ReadFile(mapPath), "abandoned draft")
}

func TestClusterOnS3SurvivesTheOutageOfOneBucket(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	proxy, err := netem.Listen("127.0.0.1:0", server.Address, new(netem.Link), new(netem.Link))
	requireSuccess(t, err)
	cluster := testcluster.Start(t, testcluster.Options{EditConfig: func(settings *config.Config) {
		settings.S3 = new(server.NewConfig("office-" + settings.Name))
		if settings.Name == "a" {
			settings.S3.Endpoint = "http://" + proxy.GetAddress()
		}
	}})
	w := startWorkload(t, cluster, "a")
	w.pushEdit(generateBytes(3, 17<<20)) // A multipart upload.
	w.requireReadable("b")

	requireSuccess(t, proxy.Close())
	w.pushEdit("pushed during the outage")
	w.requireReadable("a")
	newAdminShell(t, cluster, "b").RunExpectingFailure("replica a: ", "causald", "verify", "--quick")

	proxy, err = netem.Listen(proxy.GetAddress(), server.Address, new(netem.Link), new(netem.Link))
	requireSuccess(t, err)
	defer proxy.Close()
	refused := []byte("never pushed")
	requireSuccess(t, w.NewClient("bob", "a").UploadObject(t.Context(), client.HashObject(refused), strings.NewReader(string(refused))))
	collected, err := w.NewClient("admin", "a").CollectGarbage(t.Context(), api.GCRequest{GraceSeconds: new(uint32(0))})
	requireSuccess(t, err)
	requireEqual(t, "collection at a", collected.Replicas[0], api.ReplicaCollection{Name: "a", LFSObjectCount: 1, LFSByteCount: int64(len(refused))})
	requireEqual(t, "LFS objects at a", runVerify(t, cluster).Replicas[0].LFSObjectCount, 4)
	cluster.GetReplica("b").Kill()
	cluster.GetReplica("c").Kill()
	cluster.WaitForQuorumLoss("a")
	w.requireReadable("a")
}
