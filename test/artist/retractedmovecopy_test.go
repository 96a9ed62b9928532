package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncDoesNotAddTheSourceOfARetractedMoveBesideItsEditedDestination(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(docks, "docks v1")
	alice.runCausal("lock", docks)
	alice.submitFiles(map[string]string{docks: "", pier: "docks v1"})
	bob.RunGit("fetch", "origin")
	bob.RunGit("merge", "origin/props")
	alice.runCausal("retract", docks)
	alice.RunGit("switch", "main")
	alice.edit(crate, "crate v1")
	bob.CommitFile(pier, "bob's docks")

	refusal := bob.expectRefusal(exitLocalEdits, "lock", "--sync", crate)

	require.Equal(t, pier, bob.RunGit("ls-files", docks, pier))
	bob.runCure(refusal)
	require.Equal(t, docks, bob.RunGit("ls-files", docks, pier))
	bob.runCausal("lock", "--sync", crate)
}
