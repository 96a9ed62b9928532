package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const respelledHarbor = "MAPS/Harbor.umap"

func (a artist) pushRespelledDirectory() {
	a.t.Helper()
	a.RunGit("mv", "Maps", "MAPS")
	a.RunGit("commit", "-m", "Change the letter case of a directory")
	a.RunGit("push", "--set-upstream", "origin", "HEAD")
}

func TestRestoreWritesTheCurrentSpelling(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(harbor+".meta", "guid: 0123456789abcdef0123456789abcdef\n")
	revision := alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	alice.pushRespelledDirectory()

	alice.runCausal("restore", "--overwrite", revision, respelledHarbor)

	require.NoDirExists(t, alice.GetPath("Maps"))
	alice.runCausal("submit", "-m", "Restore a version")
	studio.expectPushed("main", respelledHarbor, "harbor v1")
}

func TestCarryKeepsTheSpellingOfItsBranch(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.CommitFile(harbor+".meta", "guid: 0123456789abcdef0123456789abcdef\n")
	alice.RunGit("push")
	alice.RunGit("switch", "--create", "props")
	alice.pushRespelledDirectory()
	alice.edit(respelledHarbor, "harbor v1")

	bob.runCausal("lock", "--sync", harbor)

	require.NoDirExists(t, bob.GetPath("MAPS"))
	bob.expectFile(harbor, "harbor v1")
	bob.WriteFile(harbor, "harbor v2")
	bob.runCausal("submit", "-m", "Edit the harbor")
	studio.expectPushed("main", harbor, "harbor v2")

	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	require.NoDirExists(t, bob.GetPath("Maps"), bob.RunGit("ls-files"))
	require.FileExists(t, bob.GetPath(respelledHarbor+".meta"))
	studio.expectPushed("main", respelledHarbor, "harbor v2")
}

func TestCarryDoesNotUndoARespelling(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "--create", "props")
	alice.RunGit("push", "--set-upstream", "origin", "HEAD")
	alice.edit(harbor, "harbor v1")
	bob.pushRespelledDirectory()

	bob.runCausal("lock", "--sync", respelledHarbor)

	bob.expectFile(respelledHarbor, "harbor v1")
	bob.WriteFile(respelledHarbor, "harbor v2")
	bob.runCausal("submit", "-m", "Edit the harbor")
	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	require.NoDirExists(t, bob.GetPath("Maps"))
	studio.expectPushed("main", respelledHarbor, "harbor v2")
}

func TestMergeAppliesARespellingToAnAssetWithALaterEdit(t *testing.T) {
	const scene = "Maps/Town.unity"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile("Maps/.gitattributes", "*.unity lockable\n")
	alice.edit(scene, seededNotes)
	bob := studio.joinWithClone("bob", "a")
	alice.RunGit("switch", "--create", "props")
	alice.edit(scene, seededNotes+"v1\n")
	bob.runCausal("lock", "--sync", scene)
	bob.WriteFile(scene, seededNotes+"v1\nv2\n")
	bob.runCausal("submit", "-m", "Edit the town")
	alice.pushRespelledDirectory()

	bob.runCausal("merge", "props")
	bob.runCausal("submit")

	require.Empty(t, bob.RunGit("ls-tree", "origin/main", "Maps"))
	studio.expectPushed("main", "MAPS/Town.unity", seededNotes+"v1\nv2\n")
}

func TestSparseCheckoutFollowsARespellingOfItsDirectory(t *testing.T) {
	runForEachCommand(t, func(studio *studio, renamer string) {
		alice := studio.join("alice", "a")
		alice.edit(harbor, "harbor v1")
		bob := studio.joinWithCloneOptions("bob", "--dir", "Maps")
		if renamer == "alice" {
			alice.pushRespelledDirectory()
		} else {
			alice.submitTextFile("first.txt")
			bob.RunGit("mv", "--sparse", "Maps", "MAPS")
			bob.runCausal("submit", "-m", "Change the letter case of a directory")
		}

		bob.submitTextFile("second.txt")

		bob.RunGit("sparse-checkout", "reapply")
		bob.expectFile(respelledHarbor, "harbor v1")
		require.NoDirExists(studio.t, bob.GetPath("Maps"))
	}, "alice", "bob")
}
