package snapshot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

func TestOlderScanDoesNotEraseTheRecordOfAKilledWrite(t *testing.T) {
	git := gitcli.Runner{Directory: t.TempDir()}.WithEnvironment("GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull)
	require.NoError(t, git.Run(t.Context(), "init"))
	require.NoError(t, os.WriteFile(filepath.Join(git.Directory, "written.txt"), []byte("unfinished\n"), 0o666))
	require.NoError(t, git.Run(t.Context(), "add", "written.txt"))
	tree, err := gitrepo.ReadID(t.Context(), git, "write-tree")
	require.NoError(t, err)
	repo, err := gitrepo.Open(t.Context(), git.Directory)
	require.NoError(t, err)
	require.NoError(t, StoreUnfinishedWrites(repo, []oid.ID{tree}))

	var changesBeforeWrite []Change
	_, err = ListUnconfirmedChanges(t.Context(), repo, changesBeforeWrite, func(string) bool { return false })

	require.NoError(t, err)
	unfinished, err := ReadUnfinishedWrites(repo)
	require.NoError(t, err)
	require.Equal(t, []oid.ID{tree}, unfinished)
}
