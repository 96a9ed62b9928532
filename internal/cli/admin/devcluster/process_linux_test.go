package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPauseReturnsOnceTheProcessHasStoppedOrEnded(t *testing.T) {
	replica := &Replica{LogPath: filepath.Join(t.TempDir(), "log"), Command: []string{"sleep", "3600"}}
	require.NoError(t, replica.Start())
	defer replica.Kill()
	for range 100 {
		replica.Resume()
		for range 2 {
			replica.Pause()
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", replica.GetPID()))
			require.NoError(t, err)
			require.Contains(t, string(status), "T (stopped)")
		}
	}
	replica.Kill()
	replica.Pause()
}
