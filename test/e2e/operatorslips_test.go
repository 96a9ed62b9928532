package e2e_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestRecoverRefusesARemovedReplica(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	admin := newAdminShell(t, cluster, "a")
	admin.Run("causald", "member", "remove", "c")
	cluster.GetReplica("c").KillAndWaitForGit()

	admin.RunExpectingFailure("was removed from the cluster", "causald", getRecoverArguments(cluster, "c")...)
}

func TestBackupPackIsRefusedIfThePeersCannotBeAsked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	server, request := cluster.NewRepository().NewClient("admin", "a"), api.PackRequest{Wants: []string{strings.Repeat("1", 40)}}
	pack, err := server.OpenBackupPack(t.Context(), request)
	require.NoError(t, err, "a tip that no replica has")
	require.NoError(t, pack.Close())
	cluster.GetReplica("b").Kill()
	cluster.GetReplica("c").Kill()
	cluster.WaitForQuorumLoss("a")

	_, err = server.OpenBackupPack(t.Context(), request)

	require.Error(t, err)
}

func TestImportRefusesASubdirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	source := cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile("Plugins/notes.txt", "notes\n")

	newAdminShell(t, cluster, "a").RunExpectingFailure("is no repository", "causald", "import", cluster.NewRepository().Name, source.GetPath("Plugins"))
}

func TestBackupDoesNotWaitForAVoterThatHasNeverStarted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	source, admin := cluster.NewUserShell("admin"), newAdminShell(t, cluster, "a")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("Missing.umap", "missing")
	source.Run("rm", "-r", ".git/lfs/objects")
	admin.Run("causald", "import", "--allow-missing-lfs", cluster.NewRepository().Name, source.Directory)
	added, err := cluster.ConfigureReplica()
	require.NoError(t, err)
	admin.Run("causald", "member", "add", cluster.GetConfigDirectory(), added.Name+"="+added.PeerAddress)

	admin.Run("causald", "backup", t.TempDir())
}
