package e2e_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	ownerFileName  = "causal-backup.json"
	snapshotLayout = "20060102T150405.000Z.state"
)

// runBackup returns the name of the new snapshot.
func runBackup(admin *testcluster.Shell, arguments ...string) string {
	fields := strings.Fields(admin.Run("causald", append([]string{"backup"}, arguments...)...))
	return fields[slices.IndexFunc(fields, func(field string) bool { return strings.HasSuffix(field, ".state") })]
}

// restoreSoleVoter replaces the data of a cluster of one voter, and returns the output of the restore.
func restoreSoleVoter(t *testing.T, cluster *testcluster.Cluster, arguments ...string) string {
	t.Helper()
	wipeReplicas(t, cluster)
	restore := []string{"restore", "--keep-tokens", "--config", cluster.GetReplica("a").ConfigPath}
	output := testcluster.NewShell(t).Run("causald", append(restore, arguments...)...)
	cluster.Restart("a")
	return output
}

// startTrial restores directory, a backup of the cluster of w, beside that cluster. It replaces and purges the head of mapPath there.
func startTrial(t *testing.T, w *workload, tokens map[string]string, directory string, options testcluster.Options) (admin *testcluster.Shell, purgeOutput string) {
	t.Helper()
	trial := testcluster.Start(t, options)
	trial.Tokens = tokens
	restoreSoleVoter(t, trial, directory)
	alice := trial.GetRepository(w.Name).Clone("alice", "a")
	alice.CommitFile(mapPath, "trial draft")
	alice.RunGit("push")
	admin = newAdminShell(t, trial, "a")
	return admin, admin.Run("causald", "purge", w.Name, client.HashObject([]byte(w.content)).OID, "--reason", "trial")
}

func TestBackupDirectoryRefusesEveryClusterButItsOwner(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), t.TempDir()
	runBackup(admin, directory)
	trialAdmin, _ := startTrial(t, w, cluster.Tokens, directory, testcluster.Options{VoterCount: 1})
	unrelated := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	for range 3 { // Its sequence number passes that of the snapshot.
		startWorkload(t, unrelated, "a")
	}
	objects := describeFiles(admin, filepath.Join(directory, "lfs", "objects"))

	for _, hasRecord := range []bool{true, false} {
		if !hasRecord {
			require.NoError(t, os.Remove(filepath.Join(directory, ownerFileName)))
		}
		newAdminShell(t, unrelated, "a").RunExpectingFailure("--replace-cluster", "causald", "backup", directory)
		trialAdmin.RunExpectingFailure("--replace-cluster", "causald", "backup", directory)
		require.Len(t, listFiles(t, directory, "snapshots/*"), 1)
		require.Equal(t, objects, describeFiles(admin, filepath.Join(directory, "lfs", "objects")))
	}
	runBackup(admin, directory)

	// A restore that answers in the owner's place needs no flag.
	restoreSoleVoter(t, cluster, directory)
	w.requireIntact("a")
	runBackup(admin, directory)

	runBackup(trialAdmin, directory, "--replace-cluster")
	runBackup(trialAdmin, directory)
	admin.RunExpectingFailure("belongs to another cluster", "causald", "backup", directory)

	// The trial's purge now covers a head of the first cluster.
	headID := client.HashObject([]byte(w.content)).OID
	admin.RunExpectingFailure(headID, "causald", "backup", "--replace-cluster", directory)
	admin.WriteFile(filepath.Join(directory, "purged.json"), "[]")
	runBackup(admin, directory)
	restoreSoleVoter(t, cluster, directory)
	w.requireIntact("a")
}

func TestRestoreTakesNoSnapshotOfAReplacedClusterWithMoreCommands(t *testing.T) {
	t.Parallel()
	pilot, directory := testcluster.Start(t, testcluster.Options{VoterCount: 1}), t.TempDir()
	for range 40 {
		pilot.NewRepository()
	}
	runBackup(newAdminShell(t, pilot, "a"), directory)
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	admin := newAdminShell(t, cluster, "a")
	runBackup(admin, directory, "--replace-cluster")
	cluster.NewRepository()
	latest := runBackup(admin, directory)
	wipeReplicas(t, cluster)

	require.Contains(t, admin.Run("causald", "restore", directory, "--config", cluster.GetReplica("a").ConfigPath), latest)
}

func TestRestoreTakesTheLatestStateWhateverItsName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), t.TempDir()
	purgedID := client.HashObject([]byte(w.content)).OID
	for _, name := range []string{"before-upgrade.state", time.Now().AddDate(1, 0, 0).Format(snapshotLayout)} {
		snapshots := filepath.Join(directory, "snapshots")
		require.NoError(t, os.Rename(filepath.Join(snapshots, runBackup(admin, directory)), filepath.Join(snapshots, name)))
		w.pushEdit("after " + name)
	}
	admin.Run("causald", "purge", w.Name, purgedID, "--reason", "obsolete")
	latest := runBackup(admin, directory)

	require.NotContains(t, restoreSoleVoter(t, cluster, directory), "Purged after")
	w.requireIntact("a")

	output := restoreSoleVoter(t, cluster, directory, "--snapshot", "before-upgrade.state")
	require.Contains(t, output, "Purged after this snapshot: "+mapPath+" in scope default")

	// Without the record, the diverged snapshot may be that of a trial.
	runBackup(admin, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, ownerFileName)))
	wipeReplicas(t, cluster)
	admin.RunExpectingFailure("choose one with --snapshot", "causald", "restore", directory, "--config", cluster.GetReplica("a").ConfigPath)
	restoreSoleVoter(t, cluster, directory, "--snapshot", latest)
	w.requireIntact("a")
}

func TestBackupLeavesAForeignDirectoryAndVerifiesOldObjectsWithoutASnapshot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	admin, directory := newAdminShell(t, cluster, "a"), t.TempDir()
	admin.WriteFile("share/snapshots/monday/volume.img", "volume")
	admin.WriteFile("share/scratch/frame.exr", "frame")
	admin.RunExpectingFailure("neither empty nor a backup", "causald", "backup", "share")
	require.Equal(t, "frame", admin.ReadFile("share/scratch/frame.exr"))

	require.NoError(t, os.Remove(filepath.Join(directory, "snapshots", runBackup(admin, directory))))
	writtenAt := time.Now().AddDate(0, 0, -40)
	editFiles(t, directory, "lfs/objects/*/*/*", func(path string) error {
		return errors.Join(corruptMiddleByte(path), os.Chtimes(path, writtenAt, writtenAt))
	})
	runBackup(admin, directory)
	restoreSoleVoter(t, cluster, directory)
	w.requireIntact("a")
}

func TestBackupHasTheHistoryBelowALostTip(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	w.alice.CommitFile("Large.txt", generateText(1<<20)) // The snapshot itself has the recent small packs.
	w.pushEdit("third draft")
	intactTip := w.revision
	admin, replica, directory := newAdminShell(t, cluster, "a"), cluster.GetReplica("a"), t.TempDir()
	gitDirectory := filepath.Join(replica.DataDirectory, "git")
	runVerify(t, cluster)
	require.NoError(t, replica.Stop())
	admin.Run("cp", "-a", gitDirectory, "old-git")
	cluster.Restart("a")
	w.alice.CommitFile("Other.txt", generateText(2<<20))
	w.pushEdit("fourth draft")
	require.NoError(t, replica.Stop())
	require.NoError(t, os.RemoveAll(gitDirectory))
	admin.Run("mv", "old-git", gitDirectory)
	require.Contains(t, runRecover(t, cluster, "a"), "Absent: Git object "+w.revision)
	cluster.Restart("a")

	runBackup(admin, directory, "--skip-lost")

	restoreSoleVoter(t, cluster, directory, "--skip-lost")
	require.Contains(t, w.alice.RunGit("ls-remote", "origin"), "refs/restored/intact/"+intactTip)
}

func TestBackupMakesItsReplicaRepairACorruptPack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w := startWorkload(t, cluster, "a")
	w.alice.CommitFile("Large.txt", generateText(32<<20))
	w.pushEdit("third draft")
	runVerify(t, cluster)
	largest := slices.MaxFunc(listFiles(t, cluster.GetReplica("a").DataDirectory, "git/*/objects/pack/*.pack"), func(left, right string) int {
		leftInfo, leftErr := os.Stat(left)
		rightInfo, rightErr := os.Stat(right)
		require.NoError(t, errors.Join(leftErr, rightErr))
		return int(leftInfo.Size() - rightInfo.Size())
	})
	require.NoError(t, corruptMiddleByte(largest))
	directory := t.TempDir()

	runBackup(newAdminShell(t, cluster, "a"), directory, "--skip-lost")

	restoreCluster(t, cluster, directory, "--keep-tokens")
	w.requireIntact("a")
}

func TestPurgeDeletesNothingFromABucketOfAnotherCluster(t *testing.T) {
	t.Parallel()
	bucket := s3test.Start(t).NewConfig("shared")
	options := testcluster.Options{VoterCount: 1, EditConfig: func(settings *config.Config) { settings.S3 = &bucket }}
	cluster := testcluster.Start(t, options)
	w := startWorkload(t, cluster, "a")
	store, err := blobstore.OpenS3(bucket, t.TempDir())
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the bucket has the cluster's marker", func() bool {
		for _, err := range store.List(t.Context(), "store@clusters") {
			return err == nil
		}
		return false
	})
	directory := t.TempDir()
	runBackup(newAdminShell(t, cluster, "a"), directory)

	trialAdmin, output := startTrial(t, w, cluster.Tokens, directory, options)

	require.Contains(t, output, "delete objects/store@clusters/")
	w.requireIntact("a")

	cluster.GetReplica("a").Kill()
	for marker, err := range store.List(t.Context(), "store@clusters") {
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), "store@clusters", marker.ID))
	}
	head := client.HashObject([]byte(w.content))
	require.NotContains(t, trialAdmin.Run("causald", "purge", w.Name, head.OID, "--reason", "trial"), "may still have")
	id, err := blobstore.ParseID(head.OID)
	require.NoError(t, err)
	_, err = store.Stat(t.Context(), w.Name, id)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
}
