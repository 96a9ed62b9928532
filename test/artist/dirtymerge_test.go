package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The uncommitted edit would otherwise pass for the resolution of the conflict, and replace the newer edit.
func TestPullDoesNotLeaveAnUncommittedEditInAConflict(t *testing.T) {
	studio := newStudio(t)
	bob := studio.joinWithClone("bob", "b")
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob.CommitFile(harbor, "bob's edit")
	bob.WriteFile(harbor, "bob's second edit")

	bob.RunExpectingFailure("would be overwritten", "git", "pull")

	require.Empty(t, bob.RunGit("ls-files", "--unmerged"))
	bob.expectFile(harbor, "bob's second edit")
	bob.runCausal("rescue", harbor)
	require.Equal(t, "bob's second edit", bob.readRescued(harbor))
	bob.expectFile(harbor, "harbor v1")
}

func TestStashPopDoesNotReplaceAStagedSave(t *testing.T) {
	bob := newStudio(t).joinWithClone("bob", "b")
	bob.WriteFile(harbor, "older save")
	bob.RunGit("stash")
	bob.WriteFile(harbor, "newer save")
	bob.RunGit("add", harbor)

	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")

	bob.expectFile(harbor, "newer save")
}

func TestSwitchWithMergeDoesNotPutAStaleEditOverANewerVersion(t *testing.T) {
	studio := newStudio(t)
	studio.join("alice", "a").edit(harbor, "harbor v1")
	bob := studio.joinWithClone("bob", "b")
	bob.RunGit("switch", "-c", "old", "HEAD^")
	bob.WriteFile(harbor, "stale edit")

	bob.RunGit("switch", "--merge", "main")

	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, "stale edit", bob.RunGit("cat-file", "--filters", ":3:"+harbor))
}

func TestMergeAdvisesTheRemovalOfADeletedStashConflict(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.CommitFile(notes, "by alice\n")
	alice.runCausal("submit")
	bob.CommitFile(notes, "by bob\n")
	bob.CommitFile("draft.txt", "first\n")
	bob.WriteFile("draft.txt", "second\n")
	bob.RunGit("stash")
	bob.RunGit("rm", "draft.txt")
	bob.RunGit("commit", "-m", "Remove the draft")
	bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
	bob.Run("rm", "draft.txt")

	advice := listCures(bob.expectRefusal(exitLocalEdits, "merge"))[0]

	bob.RunExpectingFailure("these text files have conflicts: "+notes, "sh", "-c", advice)
}
