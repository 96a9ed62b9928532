package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsentToReplaceAnUnseenVersionDiscardsNoOtherEdit(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.Run("env", "GIT_LFS_SKIP_SMUDGE=1", "git", "pull")
	bob.CommitFile("bob.txt", "text")
	alice.edit(docks, "docks v1")
	bob.RunGit("pull", "--no-rebase", "--no-commit")
	bob.RunGit("restore", "--staged", "--worktree", docks)
	bob.RunGit("commit", "--no-edit")
	bob.RunGit("lfs", "lock", harbor)
	bob.RunGit("lfs", "lock", docks)
	bob.WriteFile(harbor, "harbor v2")
	refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Export")
	require.NotContains(t, refusal, docks)

	bob.RunExpectingFailure(docks, "sh", "-c", listCures(refusal)[1])

	s.expectPushed("main", docks, "docks v1")
}

func TestSaveOutsideTheConeStaysUnseenAfterItsFileMoves(t *testing.T) {
	t.Parallel()
	const commit = "git add --sparse --all && git commit -m Save && "
	for name, command := range map[string]string{
		"pull":     commit + "git pull",
		"download": commit + "git causal download Props",
		"stash":    "git stash && git causal download Props && git stash pop",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
			s.join("alice", "a").edit(docks, "docks v1")
			bob.WriteFile(crate, "unrelated")
			bob.Run("sh", "-c", command)
			bob.runCausal("lock", crate)

			refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add a crate")

			s.expectPushed("main", crate, "crate v0")
			bob.Run("sh", "-c", listCures(refusal)[1])
			s.expectPushed("main", crate, "unrelated")
		})
	}
}

func TestUpdateKeepsTheChangesOfOwnFilesOutsideTheCone(t *testing.T) {
	const moved, destination, edited = "Props/Moved.umap", "Maps/Moved.umap", "Props/Edited.umap"
	s := newStudio(t)
	bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
	bob.WriteFile(moved, "moved v1")
	bob.WriteFile(edited, "edited v1")
	bob.runCausal("submit", "-m", "Add props")
	s.join("alice", "a").edit(harbor, "harbor v1")
	bob.runCausal("lock", moved, edited)
	bob.Run("mv", moved, destination)
	bob.WriteFile(edited, "edited v2")

	require.NotContains(t, bob.runCausal("lock", "--sync", harbor), "error")
	bob.runCausal("submit", "-m", "Change the props")

	s.expectPushed("main", edited, "edited v2")
	s.expectPushed("main", destination, "moved v1")
	s.expectPushed("main", crate, "crate v0")
	require.NoFileExists(t, s.join("carol", "a").GetPath(moved))
}
