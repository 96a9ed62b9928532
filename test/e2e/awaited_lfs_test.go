package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestLFSObjectsThatTurnUpAfterAnImportAreReplicatedAndBackedUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	contents := []string{"uploaded", "verified", "backed-up"}
	for _, content := range contents {
		source.CommitFile(content+".umap", content)
	}
	source.Run("rm", "-r", ".git/lfs/objects")
	admin, directory := newAdminShell(t, cluster, "a"), filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "import", "--allow-missing-lfs", repository.Name, source.Directory)
	getPath := func(replicaName, content string) string {
		id := client.HashObject([]byte(content)).OID
		return filepath.Join(cluster.GetReplica(replicaName).DataDirectory, "lfs", "objects", repository.Name, id[:2], id)
	}
	upload := func(content string) error {
		return repository.NewClient("admin", "a").UploadObject(t.Context(), client.HashObject([]byte(content)), strings.NewReader(content))
	}

	cluster.Partition("a")
	cluster.WaitForQuorumLoss("a")
	require.True(t, client.IsRetryable(upload("uploaded")), "an upload that only one replica can store")
	cluster.Heal()
	cluster.WaitForReplicas("a", "b", "c")
	testcluster.WaitUntil(t, "the repeated upload succeeds", func() bool { return upload("uploaded") == nil })
	testcluster.WaitUntil(t, "replica b has the upload", func() bool {
		_, err := os.Stat(getPath("b", "uploaded"))
		return err == nil
	})

	// An interrupted upload leaves a copy in one store, without a record.
	admin.WriteFile(getPath("c", "verified"), "verified")
	runVerify(t, cluster)
	require.FileExists(t, getPath("b", "verified"))

	admin.WriteFile(getPath("c", "backed-up"), "backed-up")
	admin.Run("causald", "backup", directory)
	restoreCluster(t, cluster, directory, "--keep-tokens")
	clone := repository.Clone("alice", "a")
	for _, content := range contents {
		require.Equal(t, content, clone.ReadFile(content+".umap"))
	}
}
