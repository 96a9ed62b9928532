package upgrade_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// The archives are those of scripts/upgrade-lost-tip-fixture.sh. The first release needs the migration of moves too.
func TestMigrationFinishesInARepositoryWithALostTip(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"33e25ab", "eb6fd39c"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			testcluster.BuildProgram(t, "git-causal")
			shell := extractArchive(t, release{commit: commit + "-lost-tip"})
			cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
			require.NoError(t, json.Unmarshal([]byte(shell.ReadFile("tokens.json")), &cluster.Tokens))
			replica := cluster.GetReplica("a")
			require.NoError(t, replica.Wipe())
			output := shell.Run("causald", "restore", "backup", "--skip-lost", "--keep-tokens", "--config", replica.ConfigPath)
			require.Contains(t, output, "Git objects of refs/heads/props")
			cluster.Restart("a")
			f := &fixture{Repository: cluster.GetRepository("game"), t: t, cluster: cluster, shell: shell}

			carol := f.join("carol", "a")
			editFile(carol, "Harbor.umap", "an edit after the upgrade")

			locks, _, err := f.NewClient("admin", "a").ListLocks(t.Context(), client.LockFilter{})
			require.NoError(t, err)
			require.Len(t, locks, 1)
			require.Equal(t, "Dock.umap", locks[0].Path, "the lock of the sidecar on the lost branch")

			// The intact branch has a link of the sidecar, and a later edit without one.
			carol.RunGit("switch", "lighting")
			carol.RunGit("lfs", "lock", "Lamp.umap")
			editFile(carol, "Lamp.umap", "an edit on top of the branch")
			require.Contains(t, carol.ReadFile("Lamp.umap.meta"), "scale: 3\n")
			editFile(carol, "Lamp.umap.meta", carol.ReadFile("Lamp.umap.meta")+"quality: 2\n")
		})
	}
}
