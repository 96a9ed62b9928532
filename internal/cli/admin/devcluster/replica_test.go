package devcluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKillAndWaitForGitOutlastsTheReplicasChildren(t *testing.T) {
	directory := t.TempDir()
	started, finished := filepath.Join(directory, "started"), filepath.Join(directory, "finished")
	replica := &Replica{
		LogPath: filepath.Join(directory, "log"),
		Command: []string{"sh", "-c", `(touch "$0"; sleep 0.3; touch "$1") & wait`, started, finished},
	}
	require.NoError(t, replica.Start())
	require.Eventually(t, func() bool { _, err := os.Stat(started); return err == nil }, time.Minute, time.Millisecond)
	replica.KillAndWaitForGit()
	require.FileExists(t, finished)
}
