package artist_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDoesNotHideARacilyCleanEdit(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	s.join("alice", "a").edit(docks, "docks v1")
	// The file and the index get one time, as if the edit had followed the checkout within a clock tick.
	bob.RunGit("config", "core.trustctime", "false")
	tick := time.Now().Add(-time.Hour)
	setTime := func(path string) { require.NoError(t, os.Chtimes(bob.GetPath(path), tick, tick)) }
	setTime("Maps/readme.txt")
	bob.RunGit("update-index", "--refresh")
	require.NoError(t, os.WriteFile(bob.GetPath("Maps/readme.txt"), []byte("MAPS\n"), 0o600))
	setTime("Maps/readme.txt")
	setTime(".git/index")

	bob.RunGit("--no-optional-locks", "causal", "lock", "--sync", docks)

	bob.expectChanges(" M Maps/readme.txt")
}
