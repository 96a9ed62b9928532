package artist_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeHiddenEdits converts files to upper case. It keeps their inode, size and modification time, so only the ctime shows the edit.
func (a artist) writeHiddenEdits(paths ...string) {
	// Git compares a file by content unless it is older than the index.
	modifiedAt := time.Now().Add(-time.Hour)
	for _, path := range paths {
		require.NoError(a.t, os.Chtimes(a.GetPath(path), time.Time{}, modifiedAt))
	}
	a.RunGit("update-index", "--refresh")
	time.Sleep(1100 * time.Millisecond) // Git compares the ctime in whole seconds.
	for _, path := range paths {
		require.NoError(a.t, os.WriteFile(a.GetPath(path), []byte(strings.ToUpper(a.ReadFile(path))), 0o666))
		require.NoError(a.t, os.Chtimes(a.GetPath(path), time.Time{}, modifiedAt))
	}
}

func TestSubmitAndUnlockDetectHiddenEdits(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	alice.RunGit("lfs", "lock", docks)
	alice.writeHiddenEdits(harbor, docks, notes)
	alice.expectRefusal(exitLocalEdits, "unlock", harbor)

	// "cp -p" from a read-only asset also copies its mode.
	require.NoError(t, os.Chmod(alice.GetPath(docks), 0o444))
	alice.runCausal("lock", docks)
	alice.runCausal("submit", "-m", "Use upper case")
	carol := studio.join("carol", "a")
	carol.expectFile(harbor, "HARBOR V0")
	carol.expectFile(docks, "DOCKS V0")
	carol.expectFile(notes, strings.ToUpper(seededNotes))
}

func TestSyncAndStockCommandsKeepHiddenEdits(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	studio.join("bob", "a").edit(harbor, "harbor v1")
	alice.RunGit("fetch")
	alice.runCausal("edit", harbor)
	alice.writeHiddenEdits(harbor)

	for _, arguments := range [][]string{
		{"switch", "--detach", "origin/main"}, {"merge", "origin/main"}, {"pull", "--no-rebase", "origin", "HEAD"}, {"pull", "--no-rebase"},
	} {
		alice.RunExpectingFailure("would be overwritten", "git", arguments...)
		alice.expectFile(harbor, "HARBOR V0")
	}
	alice.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)
	alice.expectFile(harbor, "HARBOR V0")
}
