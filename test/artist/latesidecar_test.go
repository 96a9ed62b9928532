package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	lateMeta      = "fileFormatVersion: 2\nguid: 0123456789abcdef0123456789abcdef\n"
	otherLateMeta = "fileFormatVersion: 2\nguid: fedcba9876543210fedcba9876543210\n"
)

// pushMoveWithoutSidecar has alice move docks to destination on the branch props. bob is on main.
func pushMoveWithoutSidecar(t *testing.T, destination string) (alice, bob artist) {
	t.Helper()
	studio := newStudio(t)
	alice = studio.join("alice", "a")
	alice.CommitFile(docks+".meta", lateMeta)
	alice.CommitFile(harborMeta, otherLateMeta)
	alice.RunGit("push")
	bob = studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", docks, destination)
	alice.RunGit("mv", "--force", docks, destination)
	alice.runCausal("submit", "--overwrite-guids", "-m", "Move the asset")
	return alice, bob
}

func pushSidecarMove(user artist, destination string) {
	user.runCausal("lock", docks, destination)
	user.RunGit("mv", "--force", docks+".meta", destination+".meta")
	user.runCausal("submit", "-m", "Move the sidecar")
}

// expectPublishedSidecarMove has user take the move, and submit an edit of destination.
func expectPublishedSidecarMove(t *testing.T, user artist, destination string) {
	t.Helper()
	user.runCausal("lock", "--take", docks)
	user.WriteFile(destination, "edited after the carry")
	user.runCausal("submit", "-m", "Edit the asset")
	require.Equal(t, user.GetRevision("origin/main"), user.GetRevision("HEAD"))
	user.expectChanges()
	user.expectFile(destination+".meta", lateMeta)
	user.expectAbsent(docks + ".meta")
}

func TestCarryTakesASidecarMovedInALaterCommit(t *testing.T) {
	t.Parallel()
	for name, continueBranch := range map[string]func(alice artist){
		"at the tip":                 func(artist) {},
		"before an edit":             func(alice artist) { alice.edit(pier, "docks v1") },
		"before the branch's delete": func(alice artist) { alice.RunGit("push", "origin", ":props") },
	} {
		t.Run(name, func(t *testing.T) {
			alice, bob := pushMoveWithoutSidecar(t, pier)
			pushSidecarMove(alice, pier)
			continueBranch(alice)

			expectPublishedSidecarMove(t, bob, pier)
		})
	}
}

func TestCarryTakesASidecarReplacedInALaterCommit(t *testing.T) {
	alice, bob := pushMoveWithoutSidecar(t, harbor)
	pushSidecarMove(alice, harbor)

	expectPublishedSidecarMove(t, bob, harbor)
}

func TestCarryTakesASidecarCreatedInALaterCommit(t *testing.T) {
	t.Parallel()
	const lamp = "Lamps/Lamp.uasset"
	for name, continueBranch := range map[string]func(alice artist){
		"before edits of the sidecar": func(alice artist) {
			alice.edit(lamp+".meta", lateMeta+"scale: 2\n")
			alice.edit(lamp+".meta", lateMeta)
		},
		"on the trunk": func(alice artist) { alice.RunGit("push", "origin", "props:main", ":props") },
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
			bob.RunGit("switch", "-c", "work")
			alice.RunGit("switch", "-c", "props")
			alice.WriteFile(lamp, "lamp v0")
			alice.runCausal("submit", "-m", "Add the asset")
			alice.WriteFile(lamp+".meta", lateMeta)
			alice.WriteFile("Lamps.meta", otherLateMeta)
			alice.runCausal("submit", "-m", "Add the sidecars")
			continueBranch(alice)

			bob.edit(lamp, "lamp v1")

			require.Equal(t, studio.getTip("work"), bob.GetRevision("HEAD"))
			bob.expectFile(lamp+".meta", lateMeta)
			bob.expectFile("Lamps.meta", otherLateMeta)
		})
	}
}

func TestCarryTakesASidecarDeletedInALaterCommit(t *testing.T) {
	alice, bob := pushMoveWithoutSidecar(t, pier)
	for _, path := range []string{harbor, harborMeta} {
		alice.runCausal("lock", path)
		alice.RunGit("rm", "--quiet", path)
		alice.runCausal("submit", "-m", "Delete "+path)
	}

	bob.runCausal("lock", "--take", harbor)

	bob.expectAbsent(harborMeta)
}

func TestCarryOmitsTheSidecarOfALaterAssetAtTheSamePath(t *testing.T) {
	const lamp = "Props/Lamp.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.CommitFile(docks+".meta", lateMeta)
	alice.RunGit("push")
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(lamp, "lamp v0")
	alice.edit(harbor, "harbor v1 with Lamp")
	alice.CommitFile(lamp+".meta", otherLateMeta)
	alice.runCausal("lock", docks, lamp)
	alice.RunGit("mv", "--force", docks, lamp)
	pushSidecarMove(alice, lamp)

	bob.runCausal("lock", "--sync", harbor)

	bob.expectFile(lamp, "lamp v0")
	bob.expectFile(lamp+".meta", otherLateMeta)
}
