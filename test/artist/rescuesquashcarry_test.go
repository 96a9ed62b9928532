package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// expectWithheldDocks submits bob's branch main, which has an unedited carry of the docks, and then an edit of that carry.
func (s carryStudio) expectWithheldDocks() {
	s.t.Helper()
	s.bob.expectFile(docks, "docks v1")
	testcluster.RequireContainsAll(s.t, s.bob.runCausal("submit"), "Not published", docks+", by alice on branch props")
	s.expectPushed("main", docks, "docks v0")
	s.bob.expectFile(docks, "docks v1")

	s.bob.WriteFile(docks, "docks v2")
	s.bob.runCausal("submit", "-m", "Edit the docks")
	s.expectPushed("main", docks, "docks v2")
}

func TestRescueThatSquashesTheMergeOfACarryKeepsItUnpublished(t *testing.T) {
	s := newCarryStudio(t)
	carol, admin := s.startBranch("carol", "lighting", "main"), s.join("admin", "a")
	carol.CommitFile(notes, strings.Replace(seededNotes, "one", "carol", 1))
	carol.CommitFile("lamp.txt", "lamp\n")
	carol.runCausal("submit")
	s.bob.runCausal("merge", "lighting")
	admin.CommitFile(notes, strings.Replace(seededNotes, "seven", "admin", 1))
	admin.runCausal("submit")
	s.bob.runCausal("lock", "--sync", docks) // Its merge with the carry combines the two edits of the notes.
	admin.CommitFile(".gitattributes", testcluster.Attributes+notes+" lockable\n")
	admin.runCausal("submit")

	s.bob.runCausal("rescue", notes)
	s.bob.runCausal("merge", "--theirs", notes)

	s.expectWithheldDocks()
	s.expectPushed("main", "lamp.txt", "lamp\n")
}

func TestRescueThatSquashesTheBranchKeepsACarryUnpublished(t *testing.T) {
	s := newCarryStudio(t)
	s.pushCarryToLighting()
	s.bob.runCausal("lock", "--sync", docks)
	s.bob.RunGit("merge", "--no-edit", "lighting")
	s.bob.CommitFile(notes, "bob\n")

	require.Contains(t, s.bob.runCausal("rescue", harbor), "your other changes are now one commit")

	s.expectWithheldDocks()
	s.expectPushed("main", notes, "bob\n")
	s.expectPushed("main", harbor, "harbor v0")
}

func TestRescueThatRepeatsASquashOnTheTipKeepsACarryUnpublished(t *testing.T) {
	s := newCarryStudio(t)
	carol, admin := s.join("carol", "c"), s.join("admin", "a")
	s.bob.runCausal("lock", "--sync", docks)
	carol.RunGit("switch", "-c", "release")
	carol.RunGit("push", "--set-upstream", "-o", "scope=release", "origin", "release")
	carol.CommitFile("first.txt", "first\n")
	carol.runCausal("submit")
	admin.runCausal("merge", "release")
	admin.runCausal("submit")
	admin.edit(crate, "crate v1 on main")
	carol.CommitFile("second.txt", "second\n")
	carol.edit(crate, "crate v1 on release")
	s.bob.RunGit("fetch", "origin", "release")
	s.bob.RunGit("merge", "--no-edit", "FETCH_HEAD")

	s.bob.runCausal("rescue", crate)

	s.expectWithheldDocks()
	s.expectPushed("main", "second.txt", "second\n")
	s.expectPushed("main", crate, "crate v1 on main")
}
