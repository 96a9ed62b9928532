package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRestoredClusterServesBeforeItsLFSObjectsAreCopied(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	fixture := seedHTTPFixture(t, cluster)
	const cratePath = "Props/Crate.uasset"
	alice := fixture.Clone("alice", "a")
	alice.RunGit("lfs", "lock", cratePath)
	alice.CommitFile(cratePath, "crate 1")
	alice.CommitFile("Props/Corrupt.uasset", "corrupt 0")
	alice.RunGit("push")
	admin, backup := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", backup)
	download := func(replicaName, content string) error {
		return fixture.NewClient("bob", replicaName).DownloadObject(t.Context(), client.HashObject([]byte(content)), io.Discard)
	}
	planDownload := func(content string) string {
		object := client.HashObject([]byte(content))
		request := fmt.Sprintf(`{"operation": "download", "objects": [{"oid": %q, "size": %d}]}`, object.OID, object.Size)
		return fixture.sendRequest("bob", http.MethodPost, fixture.getLFSURL("c")+"/objects/batch", request,
			"Content-Type", "application/vnd.git-lfs+json").expect(t, http.StatusOK).body
	}
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Wipe())
	}

	// An absent object stops the restore, and one with wrong bytes is found only by its copy.
	restoreArguments := []string{"restore", backup, "--defer-lfs", "--keep-tokens", "--config", cluster.GetReplica("b").ConfigPath}
	require.NoError(t, os.Remove(fixture.getBackupPath(backup, "corrupt 0")))
	admin.RunExpectingFailure("Absent or corrupt", "causald", restoreArguments...)
	require.NoError(t, os.WriteFile(fixture.getBackupPath(backup, "corrupt 0"), []byte("corrupt X"), 0o600))
	require.Contains(t, admin.Run("causald", restoreArguments...), "and 0 LFS objects")
	require.NoError(t, os.Rename(backup, backup+"-unmounted"))
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Start())
	}
	cluster.WaitForReplicas("a", "b", "c")

	alice.RunGit("lfs", "lock", mapPath)
	alice.CommitFile(mapPath, "harbor 1")
	alice.RunGit("push")
	require.NoError(t, download("c", "harbor 1"))
	require.Contains(t, planDownload("crate 1"), "has not been copied from the backup")
	admin.RunExpectingFailure("still copying", "causald", "verify")
	admin.RunExpectingFailure("still copying", "causald", "member", "remove", "b")
	// A record from the backup does not suffice for a push: without the upload it waits, and with it a majority has the object.
	alice.CommitFile(cratePath, "crate 0")
	alice.RunExpectingFailure("from the backup", "git", "push", "--no-verify")
	require.NoError(t, fixture.NewClient("alice", "a").UploadObject(t.Context(), client.HashObject([]byte("crate 0")), strings.NewReader("crate 0")))
	alice.RunGit("push")

	require.NoError(t, os.Rename(backup+"-unmounted", backup))
	require.Contains(t, planDownload("crate 1"), "href")
	require.NoError(t, download("a", "harbor 0"))
	require.Contains(t, planDownload("corrupt 0"), "No replica has the object")
	testcluster.WaitUntil(t, "the restore has finished", func() bool { return cluster.ReadMetric("a", "causal_restore_is_pending") == 0 })

	require.NoError(t, os.RemoveAll(backup))
	require.NoError(t, cluster.GetReplica("b").Wipe())
	require.NoError(t, cluster.GetReplica("b").Start())
	cluster.WaitForReplicas("b")
	alice.RunGit("lfs", "push", "--object-id", "origin", client.HashObject([]byte("corrupt 0")).OID)
	admin.Run("causald", "verify")
}

// restoreDeferred backs up fixture's cluster, wipes it, calls editBackup, and restores b with --defer-lfs. It starts
// the replicas without the backup, which is then at its path with the suffix "-unmounted".
func restoreDeferred(fixture *httpFixture, editBackup func(directory string), flags ...string) (backup string) {
	t, cluster := fixture.t, fixture.cluster
	admin, backup := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", backup)
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Wipe())
	}
	editBackup(backup)
	admin.Run("causald", append([]string{"restore", backup, "--defer-lfs", "--keep-tokens", "--config", cluster.GetReplica("b").ConfigPath}, flags...)...)
	require.NoError(t, os.Rename(backup, backup+"-unmounted"))
	cluster.Restart("a", "b", "c")
	return backup
}

func (f *httpFixture) getBackupPath(backup, content string) string {
	id := client.HashObject([]byte(content)).OID
	return filepath.Join(backup, "lfs", "objects", f.Name, id[:2], id)
}

func (f *httpFixture) planDownloads(replicaName string, contents ...string) (results []client.BatchResult) {
	var objects []client.Object
	for _, content := range contents {
		objects = append(objects, client.HashObject([]byte(content)))
	}
	results, err := f.NewClient("bob", replicaName).RequestBatch(f.t.Context(), client.OperationDownload, objects)
	require.NoError(f.t, err)
	return results
}

func requireUnoffered(t *testing.T, result client.BatchResult, expectedText string) {
	t.Helper()
	_, err := result.GetAction(client.OperationDownload)
	require.ErrorContains(t, err, expectedText)
}

func TestPendingRestoreGivesUpNoObjectThatItsBackupHad(t *testing.T) {
	t.Parallel()
	const uncopiedText = "has not been copied from the backup"
	cluster := testcluster.Start(t, testcluster.Options{})
	fixture := seedHTTPFixture(t, cluster)
	alice := fixture.Clone("alice", "a")
	alice.CommitFile("Props/Skipped.uasset", "skipped 0")
	alice.CommitFile("Props/Truncated.uasset", "truncated 0")
	alice.RunGit("push")
	backup := restoreDeferred(fixture, func(backup string) { require.NoError(t, os.Remove(fixture.getBackupPath(backup, "skipped 0"))) }, "--skip-lost")

	// A scheduled backup creates another store at the empty mount point.
	admin := newAdminShell(t, cluster, "a")
	admin.RunExpectingFailure("Absent or corrupt", "causald", "backup", backup)
	requireUnoffered(t, fixture.planDownloads("c", "crate 0")[0], uncopiedText)

	survivor := cluster.GetReplica("a")
	for _, replica := range cluster.Replicas {
		require.NoError(t, replica.Stop())
	}
	admin.RunExpectingFailure("replica b is still copying", "causald", "recover", "a="+survivor.PeerAddress, "--lost", "b,c", "--config", survivor.ConfigPath)
	cluster.Restart("a", "b", "c")

	// The backup returns as a copy that is still being written.
	absentPath := fixture.getBackupPath(backup, "crate 0")
	require.NoError(t, os.Remove(fixture.getBackupPath(backup+"-unmounted", "crate 0")))
	require.NoError(t, os.Truncate(fixture.getBackupPath(backup+"-unmounted", "truncated 0"), 3))
	require.NoError(t, os.RemoveAll(backup))
	require.NoError(t, os.Rename(backup+"-unmounted", backup))
	results := fixture.planDownloads("b", "crate 0", "truncated 0", "harbor 0")
	requireUnoffered(t, results[0], uncopiedText)
	requireUnoffered(t, results[1], uncopiedText)
	require.NotEmpty(t, results[2].Actions)

	require.NoError(t, os.WriteFile(absentPath, []byte("crate 0"), 0o600))
	require.NoError(t, os.Truncate(fixture.getBackupPath(backup, "truncated 0"), int64(len("truncated 0"))))
	cluster.Restart("b") // It ends the backoff.
	testcluster.WaitUntil(t, "the restore has finished", func() bool { return cluster.ReadMetric("a", "causal_restore_is_pending") == 0 })
	require.NotEmpty(t, fixture.planDownloads("c", "crate 0")[0].Actions)
}

func TestBatchThatWaitsForTheBackupIsNotSilent(t *testing.T) {
	t.Parallel()
	disks := testcluster.DiskFaults{Directory: t.TempDir()}
	cluster := testcluster.Start(t, testcluster.Options{GetEnvironment: disks.GetEnvironment})
	fixture := seedHTTPFixture(t, cluster)
	backup := restoreDeferred(fixture, func(string) {})
	require.NoError(t, disks.DelaySyncs(cluster.GetReplica("b"), "lfs", time.Hour))
	require.NoError(t, os.Rename(backup+"-unmounted", backup))

	object := client.HashObject([]byte("crate 0"))
	request := fmt.Sprintf(`{"operation": "download", "objects": [{"oid": %q, "size": %d}]}`, object.OID, object.Size)
	response := fixture.openRequest("bob", http.MethodPost, fixture.getLFSURL("b")+"/objects/batch", strings.NewReader(request),
		"Content-Type", "application/vnd.git-lfs+json")
	defer response.Body.Close()
	require.Contains(t, response.Header.Get("Content-Type"), "application/vnd.git-lfs+json")
	require.NoError(t, disks.ClearFault(cluster.GetReplica("b")))
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `^ +\{.*"href".*\}\n$`, string(reply))
}
