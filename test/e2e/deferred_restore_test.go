package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	getBackupPath := func(content string) string {
		id := client.HashObject([]byte(content)).OID
		return filepath.Join(backup, "lfs", "objects", fixture.Name, id[:2], id)
	}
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
	require.NoError(t, os.Remove(getBackupPath("corrupt 0")))
	admin.RunExpectingFailure("Absent or corrupt", "causald", restoreArguments...)
	require.NoError(t, os.WriteFile(getBackupPath("corrupt 0"), []byte("corrupt X"), 0o600))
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
