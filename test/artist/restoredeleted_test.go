package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreAsksAboutThePathToWhichAMergeHasRedirectedItsAsset(t *testing.T) {
	const port, quay = "Maps/Port.umap", "Maps/Quay.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.runCausal("scope", "create", "release")
	alice.runCausal("lock", docks)
	revision := alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Maps/Port"), port: "docks v1"})
	alice.RunGit("switch", "release")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: buildRedirector("/Game/Maps/Quay"), quay: "docks v2"})
	alice.RunGit("switch", "main")
	alice.runCausal("merge", "release", "--theirs", docks, "--theirs", port, "--theirs", quay)
	alice.runCausal("submit", "--overwrite")

	question := alice.expectRefusal(exitRefused, "restore", "--overwrite", revision, port)

	require.Contains(t, question, "the same asset as "+quay)
	alice.expectChanges()
}

func TestRestoreToAPathAsksAboutACopyThatItsOwnSyncHasBrought(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	revision := bob.GetRevision("HEAD")
	alice.RunGit("switch", "-c", "props")
	alice.RunGit("push", "-u", "origin", "props")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", bay: "docks v0"})

	question := bob.expectRefusal(exitRefused, "restore", revision, docks, "--to", docks)

	require.Contains(t, question, "the same asset as "+bay)
	bob.expectChanges()
	bob.Run("sh", "-c", bob.chooseDestination(question, docks))
	bob.expectFile(docks, "docks v0")
	bob.expectFile(bay, "docks v0")
}
