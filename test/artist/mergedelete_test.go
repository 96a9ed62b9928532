package artist_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeWithATextConflictKeepsAnUncommittedDelete(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(notes, "props\n")
	alice.edit(harbor, "harbor v1")
	bob.CommitFile(notes, "main\n")
	bob.edit(harbor, "harbor v2")
	bob.RunGit("rm", harbor)
	bob.RunGit("reset")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "merge", "props"), "The assets are merged")

	require.NoFileExists(t, filepath.Join(bob.Directory, harbor))
}

func TestMergeKeepsAMoveWhoseReversalWasRetracted(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "props")
	bob.CommitFile(notes, "props\n")
	bob.runCausal("submit")
	submitMove := func(source, destination string) {
		alice.runCausal("lock", source)
		alice.RunGit("mv", source, destination)
		alice.runCausal("submit", "-m", "Move "+source)
	}
	submitMove(harbor, movedHarbor)
	alice.RunGit("switch", "-c", "lighting")
	submitMove(movedHarbor, harbor)
	submitMove(harbor, port)
	alice.runCausal("retract", "--branch", "lighting", "--reason", "abandoned")

	alice.runCure(alice.runCausal("merge", "--squash", "props"))

	studio.expectPushed("lighting", movedHarbor, "harbor v0")
	alice.expectAbsent(harbor)
	alice.expectAbsent(port)
}
