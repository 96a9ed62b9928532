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
