package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRemovalIsRefusedWhileARemainingVoterCannotStoreTheObjects(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	sizePath := restartOnSmallDisk(t, cluster, "c")
	w, admin := startWorkload(t, cluster, "b"), newAdminShell(t, cluster, "b")
	setFreeBytes(t, sizePath, 60<<20)
	w.pushEdit("only at a and b")
	output := admin.RunExpectingFailure("might lack a majority", "causald", "member", "remove", "a")
	testcluster.RequireContainsAll(t, output, "voter c", "no space left")

	setFreeBytes(t, sizePath, 120<<20)
	admin.Run("causald", "member", "remove", "a")
	require.True(t, hasContent(w.getObjectPath(cluster, "c", w.content), w.content), "copy at c")
}

func TestRemovalOfTheOnlyPossibleHolderNeedsSkipLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, admin := startWorkload(t, cluster, "b"), newAdminShell(t, cluster, "b")
	runVerify(t, cluster)
	for _, replica := range cluster.Replicas {
		replica.KillAndWaitForGit()
	}
	require.NoError(t, os.Remove(w.getObjectPath(cluster, "b", w.content)))
	require.NoError(t, os.Remove(w.getObjectPath(cluster, "c", w.content)))
	cluster.Restart("b", "c")
	admin.RunExpectingFailure("can only be at replica a", "causald", "member", "remove", "a")

	admin.Run("causald", "member", "remove", "a", "--skip-lost")
	w.alice.RunGit("lfs", "push", "--all", "origin", "main")
	admin.Run("causald", "verify")
	w.requireIntact("c")
}

// requireFillingStore requires a replica to be unready although it has a majority.
func requireFillingStore(t *testing.T, cluster *testcluster.Cluster, replicaName string) {
	t.Helper()
	cluster.WaitForLeader(replicaName)
	testcluster.WaitUntil(t, "replica "+replicaName+" reports that it fills its store", func() bool {
		status, body := sendGet(t, cluster.GetReplica(replicaName).URL+"/readyz", "", "")
		require.NotEqual(t, http.StatusOK, status)
		return strings.Contains(body, "filling its new LFS store")
	})
}

func TestReplicasThatSwitchToS3TogetherAreReadyOnlyWithTheirObjects(t *testing.T) {
	t.Parallel()
	server, bucketAddress := s3test.Start(t), testcluster.ReservePorts(t).GetHTTPAddress(0)
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	runVerify(t, cluster)
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Stop())
		settings, err := config.Load(replica.ConfigPath)
		require.NoError(t, err)
		settings.S3 = new(server.NewConfig("shared"))
		settings.S3.Endpoint = "http://" + bucketAddress
		require.NoError(t, settings.Save(replica.ConfigPath))
		require.NoError(t, replica.Start())
	}
	for _, replica := range cluster.Replicas {
		requireFillingStore(t, cluster, replica.Name)
	}

	proxy, err := netem.Listen(bucketAddress, server.Address, new(netem.Link), new(netem.Link))
	require.NoError(t, err)
	defer proxy.Close()
	cluster.WaitForReplicas("a", "b", "c")
	for _, replica := range cluster.Replicas {
		require.NoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "lfs")))
	}
	require.Equal(t, 2, runVerify(t, cluster).Replicas[0].LFSObjectCount, "LFS objects")
	w.requireIntact("c")
}

func TestReplicaWhoseOnlyStoreIsNotMountedIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, replica := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	storePath, volumePath := filepath.Join(replica.DataDirectory, "lfs"), filepath.Join(t.TempDir(), "volume")
	startWithoutVolume := func() {
		require.NoError(t, replica.Stop())
		require.NoError(t, os.Rename(storePath, volumePath))
		logLength := len(replica.ReadLog())
		require.NoError(t, replica.Start())
		testcluster.WaitUntil(t, "the log has the advice", func() bool { return strings.Contains(replica.ReadLog()[logLength:], "objectsync.json") })
		requireFillingStore(t, cluster, "a")
		require.NoError(t, replica.Stop())
	}
	startWithoutVolume()
	require.NoError(t, os.RemoveAll(storePath))
	require.NoError(t, os.Rename(volumePath, storePath))
	cluster.Restart("a")
	w.requireIntact("a")

	startWithoutVolume()
	require.NoError(t, os.Remove(filepath.Join(replica.DataDirectory, "objectsync", "objectsync.json")))
	cluster.Restart("a")
	w.alice.RunGit("lfs", "push", "--all", "origin", "main")
	w.requireIntact("a")
}

func TestUndoneStoreChangeIsReadyOnlyWithTheObjectsPushedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, replica := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	storePath := filepath.Join(replica.DataDirectory, "lfs")
	volumePath, interimPath := filepath.Join(t.TempDir(), "volume"), filepath.Join(t.TempDir(), "interim")
	w.pushEdit("below the mount point")
	require.NoError(t, replica.Stop())
	require.NoError(t, os.Remove(w.getObjectPath(cluster, "a", w.content)))
	require.NoError(t, os.Rename(storePath, volumePath))
	require.NoError(t, replica.Start())
	requireFillingStore(t, cluster, "a")
	// The interim store takes only objects that have a record, so this stands for an earlier release's upload.
	w.alice.RunGit("lfs", "push", "--object-id", "origin", filepath.Base(w.getObjectPath(cluster, "a", w.content)))
	require.NoError(t, replica.Stop())
	require.NoError(t, os.Rename(storePath, interimPath))
	require.NoError(t, os.Rename(volumePath, storePath))
	logLength := len(replica.ReadLog())
	require.NoError(t, replica.Start())
	testcluster.WaitUntil(t, "the log has the advice", func() bool { return strings.Contains(replica.ReadLog()[logLength:], "objectsync.json") })
	requireFillingStore(t, cluster, "a")

	require.NoError(t, replica.Stop())
	require.NoError(t, os.CopyFS(filepath.Join(storePath, "objects", w.Name), os.DirFS(filepath.Join(interimPath, "objects", w.Name))))
	cluster.Restart("a")
	w.requireIntact("a")
}

func TestDeadVotersAreRemovedAlthoughTheOthersShareOneStore(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 5, EditConfig: func(settings *config.Config) {
		if settings.Name < "d" {
			settings.S3 = new(server.NewConfig("shared"))
		}
	}})
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "a")
	cluster.GetReplica("d").Kill()
	cluster.GetReplica("e").Kill()
	for _, name := range []string{"d", "e"} {
		testcluster.WaitUntil(t, "voter "+name+" is removed", func() bool {
			_, err := admin.TryRun("causald", "member", "remove", name, "--skip-lost")
			return err == nil
		})
	}
	w.pushEdit("after the removals")
	w.requireIntact("c")
}

func TestReadReplicaIsRemovedWhileTheVotersCannotStoreObjects(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1, ReaderCount: 1})
	sizePath := restartOnSmallDisk(t, cluster, "a")
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "a")
	runVerify(t, cluster)
	setFreeBytes(t, sizePath, 60<<20)
	require.NoError(t, os.Remove(w.getObjectPath(cluster, "a", w.content)))
	admin.RunExpectingFailure("might lack a majority", "causald", "member", "remove", "b")
	admin.Run("causald", "member", "remove", "b", "--skip-lost")
}
