package artist_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (a artist) isSafeToEdit(path string) bool {
	a.t.Helper()
	var status statusOutput
	a.readJSON(&status, "status", path)
	require.Len(a.t, status.Files, 1)
	return status.Files[0].IsSafeToEdit
}

// goOfflineAfterWatching runs changeLocks while only a watcher updates the view. other locks two marker files.
func (a artist) goOfflineAfterWatching(other artist, changeLocks func()) {
	a.t.Helper()
	other.runCausal("lock", "Maps/First.umap")
	watcher := a.startCausal("locks", "--watch")
	watcher.waitForOutput("Maps/First.umap")
	changeLocks()
	other.runCausal("lock", "Maps/Last.umap")
	watcher.waitForOutput("Maps/Last.umap")
	watcher.sendSignal(syscall.SIGINT)
	watcher.expectExit(0)
	a.goOffline()
}

func TestOfflineStatusPrefersANewerRecordToTheLedger(t *testing.T) {
	const barrel = "Props/Barrel.uasset"
	studio := newStudio(t)
	alice, admin := studio.join("alice", "a"), studio.join("admin", "b")
	alice.addFiles(barrel)
	admin.RunGit("pull")
	alice.runCausal("lock", harbor, docks, barrel, crate)

	alice.goOfflineAfterWatching(admin, func() {
		admin.runCausal("unlock", "--force", "--reason", "hotfix", harbor, docks, barrel)
		admin.runCausal("lock", harbor, barrel)
		admin.runCausal("unlock", barrel)
	})

	require.False(t, alice.isSafeToEdit(harbor))
	require.Contains(t, alice.runCausal("status", harbor), "admin")
	require.False(t, alice.isSafeToEdit(docks))
	require.False(t, alice.isSafeToEdit(barrel))
	require.True(t, alice.isSafeToEdit(crate))
}

func TestOfflineStatusRequiresALockForBinaryContent(t *testing.T) {
	studio := newStudio(t)
	admin := studio.join("admin", "a")
	admin.CommitFile("Art/.gitattributes", "Exempt.raw -lockable\n")
	admin.RunGit("push")
	admin.CommitFile("Art/Logo.raw", "logo\x00")
	admin.CommitFile("Art/Exempt.raw", "exempt\x00")
	admin.RunGit("push")
	bob := studio.join("bob", "b")

	bob.goOffline()

	require.False(t, bob.isSafeToEdit("Art/Logo.raw"))
	require.True(t, bob.isSafeToEdit("Art/Exempt.raw"))
	require.True(t, bob.isSafeToEdit(notes))
}
