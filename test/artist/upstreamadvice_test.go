package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeAdviceWorksWithoutAnUpstream(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a")
	bob.RunGit("switch", "--create", "lighting")
	bob.RunGit("push", "origin", "lighting")
	alice.edit(harbor, "harbor v1")

	commands := listCures(bob.RunExpectingFailure("has a newer edit", "git", "lfs", "lock", harbor))
	require.Len(t, commands, 2)
	bob.Run("sh", "-c", commands[1])
	bob.RunGit("lfs", "lock", harbor)
	bob.expectFile(harbor, "harbor v1")
}

func TestOverwriteAdviceWorksWithoutAnUpstream(t *testing.T) {
	studio := newStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("branch", "lighting")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("lock", harbor)
	alice.RunGit("switch", "lighting")
	alice.RunGit("merge", "--no-ff", "--no-edit", "--strategy=ours", "main")

	commands := listCures(alice.RunExpectingFailure("discards an edit", "git", "push", "origin", "lighting"))
	require.Len(t, commands, 2)
	alice.Run("sh", "-c", commands[1])
	studio.expectPushed("lighting", harbor, "harbor v0")
}
