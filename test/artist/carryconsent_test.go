package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUneditedCarryIsPublishedOnlyWithLand(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor, docks)
	s.bob.CommitFile(notes, "bob's notes")
	s.bob.runCausal("submit")
	tip := s.getTip("main")

	// The user repeats the submit, and then names a file that the editor has not saved.
	require.Contains(t, s.bob.runCausal("submit"), "git causal submit --land")
	require.Contains(t, s.bob.runCausal("submit", "-m", "Edit the harbor", harbor), "Not published")
	require.Equal(t, tip, s.getTip("main"))

	require.Contains(t, s.bob.runCausal("submit", "--land", harbor), harbor+", by alice on branch props")
	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", docks, "docks v0")
	s.expectLocks(docks + ":bob")
}

func TestCarryThatAChildBranchPushedIsNotPublishedByItsParent(t *testing.T) {
	t.Parallel()
	for name, changeMain := range map[string]func(s carryStudio){
		"unchanged":   func(carryStudio) {},
		"with commit": func(s carryStudio) { s.bob.CommitFile(notes, "bob's notes") },
		"after pull": func(s carryStudio) {
			s.join("carol", "c").edit(crate, "crate v1")
			s.bob.RunGit("pull", "--no-rebase", "--no-edit")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCarryStudio(t)
			s.bob.runCausal("lock", "--sync", harbor)
			s.bob.RunGit("switch", "-c", "lighting")
			s.bob.edit(harbor, "harbor v2")
			s.bob.RunGit("switch", "main")
			changeMain(s)

			require.Contains(t, s.bob.runCausal("submit"), "Dropped")

			s.expectPushed("main", harbor, "harbor v0")
			s.bob.expectFile(harbor, "harbor v0")
			s.bob.runCausal("merge", "lighting")
			s.bob.runCausal("submit")
			s.expectPushed("main", harbor, "harbor v2")
		})
	}
}

func TestFastForwardToAnotherBranchsLandedCarryIsPublished(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.RunGit("switch", "-c", "lighting")
	s.bob.runCausal("lock", "--sync", harbor)
	s.bob.runCausal("submit", "--land")
	s.bob.RunGit("switch", "main")
	s.bob.runCausal("merge", "lighting")

	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v1")
}
