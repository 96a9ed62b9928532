package artist_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// backdateFiles makes paths older than the index, as in a clone that is in use. Git compares newer files by content.
func (a artist) backdateFiles(paths ...string) {
	modifiedAt := time.Now().Add(-time.Hour)
	for _, path := range paths {
		require.NoError(a.t, os.Chtimes(a.GetPath(path), time.Time{}, modifiedAt))
	}
	a.RunGit("update-index", "--refresh")
}

// writeHiddenEdit converts a file to upper case, and keeps its inode, size and modification time.
func (a artist) writeHiddenEdit(path string) {
	info, err := os.Stat(a.GetPath(path))
	require.NoError(a.t, err)
	require.NoError(a.t, os.WriteFile(a.GetPath(path), []byte(strings.ToUpper(a.ReadFile(path))), 0o666))
	require.NoError(a.t, os.Chtimes(a.GetPath(path), time.Time{}, info.ModTime()))
}

func TestSubmitAndUnlockDetectHiddenEdits(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.backdateFiles(harbor, docks, notes)
	alice.runCausal("lock", harbor)
	alice.writeHiddenEdit(harbor)
	alice.expectRefusal(exitLocalEdits, "unlock", harbor)

	alice.RunGit("lfs", "lock", docks)
	alice.writeHiddenEdit(docks)
	alice.writeHiddenEdit(notes)
	// "cp -p" from a read-only asset also copies its mode.
	require.NoError(t, os.Chmod(alice.GetPath(docks), 0o444))
	alice.runCausal("edit", docks)
	alice.runCausal("submit", "-m", "Use upper case")
	carol := studio.join("carol", "a")
	carol.expectFile(harbor, "HARBOR V0")
	carol.expectFile(docks, "DOCKS V0")
	carol.expectFile(notes, strings.ToUpper(seededNotes))
}

func TestSyncAndPullKeepHiddenEdits(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	for _, user := range []artist{alice, bob} {
		user.backdateFiles(harbor)
		user.runCausal("edit", harbor)
		user.writeHiddenEdit(harbor)
	}
	require.NoError(t, os.Chmod(alice.GetPath(harbor), 0o444))
	studio.joinWithClone("carol", "a").edit(harbor, "harbor v1")

	bob.RunExpectingFailure("would be overwritten", "git", "pull", "--no-rebase")
	bob.expectFile(harbor, "HARBOR V0")
	alice.expectRefusal(exitLocalEdits, "lock", "--sync", harbor)
	alice.expectFile(harbor, "HARBOR V0")
}

func TestAHiddenEditStaysWritableAfterItsRelease(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.backdateFiles(harbor)
	alice.RunGit("lfs", "lock", harbor)
	alice.writeHiddenEdit(harbor)
	alice.RunGit("lfs", "unlock", harbor)
	alice.RunGit("lfs", "locks")
	alice.expectWritable(harbor)
	alice.expectChanges(" M " + harbor)
}

func TestALockedFileIsNotHashedUnlessItIsWritten(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.backdateFiles(harbor)
	for range 2 {
		trace := alice.readGitTrace("git causal lock " + harbor + " && git causal status && git causal unlock " + harbor)
		require.Contains(t, trace, "git status")
		require.NotContains(t, trace, "hash-object")
	}
}
