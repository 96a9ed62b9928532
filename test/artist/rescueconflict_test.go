package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// popConflictingStash leaves an unresolved conflict in harbor, between "harbor v1" in HEAD and "harbor stashed".
func (a artist) popConflictingStash() {
	a.runCausal("lock", harbor)
	a.WriteFile(harbor, "harbor stashed")
	a.RunGit("stash")
	a.CommitFile(harbor, "harbor v1")
	a.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
}

func TestRescueOfAMovedConflictLeavesNoCopy(t *testing.T) {
	const destination = "Maps/Port.umap"
	bob := newStudio(t).joinWithClone("bob", "b")
	bob.popConflictingStash()
	bob.Run("mv", harbor, destination)

	output := bob.runCausal("rescue", harbor)

	require.Contains(t, output, destination+"\n")
	bob.expectChanges()
	bob.expectFile(harbor, "harbor v1")
}

func TestRescueDoesNotAdviseStagingAnUnmergeableConflict(t *testing.T) {
	bob := newStudio(t).join("bob", "b")
	bob.runCausal("lock", crate)
	bob.CommitFile(crate, "crate v1")
	bob.popConflictingStash()

	refusal := bob.expectRefusal(exitLocalEdits, "rescue", crate)

	require.Equal(t, []string{"git causal rescue " + harbor}, listCures(refusal))
}

func TestRescueRemovesConflictMarkersFromASingleParentCommit(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "b")
	bob.popConflictingStash()
	bob.WriteFile(notes, "bob's notes\n")
	bob.RunGit("commit", "--all", "-m", "Commit the markers")

	cures := listCures(bob.expectRefusal(exitRefused, "submit"))
	bob.Run("sh", "-c", cures[len(cures)-1])
	bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v0")
	s.expectPushed("main", notes, "bob's notes\n")
}

func TestRescueRestoresAFileThatAPickMovedOntoAConflict(t *testing.T) {
	const source, destination, created = "Old/Rock.uasset", "New/Tree.uasset", "Old/Tree.uasset"
	s := newStudio(t)
	bob := s.join("bob", "b")
	bob.CommitFile(source, "rock v0")
	bob.runCausal("submit")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", source)
	bob.RunGit("mv", "Old", "New")
	bob.RunGit("mv", "New/Rock.uasset", destination)
	bob.runCausal("submit", "-m", "Move the only file of a directory")
	bob.RunGit("switch", "main")
	bob.CommitFile(created, "tree v0")
	bob.runCausal("submit")
	// Git detects a directory rename, and moves created to destination too.
	bob.RunExpectingFailure("CONFLICT (add/add)", "git", "cherry-pick", "props")

	bob.runCausal("rescue", destination)

	bob.expectFile(created, "tree v0")
	bob.expectFile(source, "rock v0")
	bob.expectChanges()
}
