package gitrepo

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/gittest"
)

func TestMaintenanceMergesThePacksThatCommandsLeave(t *testing.T) {
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	repository := gittest.Init(t)
	repository.Run("config", "gc.autoDetach", "false")
	repository.Run("config", "fastimport.unpackLimit", "0")
	var script strings.Builder
	for index := range maxPackCount + 1 {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter A <a@b> %d +0000\ndata 0\ncheckpoint\n", index)
	}
	repo, err := Open(t.Context(), repository.GetPath(""))
	require.NoError(t, err)
	require.Nil(t, repo.newMaintenanceCommand())
	repository.WithInput(script.String()).Run("fast-import")

	command := repo.newMaintenanceCommand()

	require.NotNil(t, command)
	require.NoError(t, command.Run())
	require.Nil(t, repo.newMaintenanceCommand())
}
