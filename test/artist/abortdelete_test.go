package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stopAtDeleteConflict returns a clone whose stock merge has stopped at its pushed edit of harbor, which main has deleted since.
func stopAtDeleteConflict(s *studio) artist {
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	bob.RunGit("switch", "--create", "props")
	bob.runCausal("lock", harbor)
	bob.WriteFile(harbor, "harbor v1")
	bob.runCausal("submit", "-m", "Edit")
	alice.runCausal("lock", "--sync", harbor)
	alice.RunGit("rm", "--quiet", harbor)
	alice.runCausal("submit", "-m", "Delete")
	bob.RunGit("fetch")
	_, err := bob.TryRun("git", "merge", "origin/main")
	require.Error(s.t, err)
	require.NotEmpty(s.t, bob.RunGit("ls-files", "--unmerged"))
	return bob
}

func TestAbortRestoresAFileWhoseConflictWasResolvedWithTheIncomingDelete(t *testing.T) {
	runForEachCommand(t, func(s *studio, command string) {
		bob := stopAtDeleteConflict(s)
		bob.Run("sh", "-c", command+" "+harbor)

		bob.runCausal("abort")

		bob.expectChanges()
		bob.expectFile(harbor, "harbor v1")
	}, "git causal rescue", "git rm")
}

func TestAbortKeepsAMoveOfAFileThatConflictsWithADelete(t *testing.T) {
	const destination = "Maps/Moved.umap"
	bob := stopAtDeleteConflict(newStudio(t))
	bob.Run("mv", harbor, destination)
	bob.RunGit("add", "--all")

	bob.runCausal("abort")

	require.Empty(t, bob.RunGit("ls-files", harbor))
	bob.expectFile(destination, "harbor v1")
}

func TestAbortRemovesTheIncomingFilesThatGitPutInARenamedDirectory(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"conflict", "true", "false"} {
		t.Run(setting, func(t *testing.T) {
			s := startSingleReplicaStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.CommitFile("Old/kept.txt", "kept\n")
			alice.runCausal("submit")
			bob := s.joinWithClone("bob", "a")
			bob.RunGit("config", "merge.directoryRenames", setting)
			bob.RunGit("mv", "Old", "New")
			bob.RunGit("commit", "-m", "Rename the directory")
			bob.CommitFile(notes, "by bob\n")
			alice.CommitFile("Old/added.txt", "added\n")
			alice.CommitFile(notes, "by alice\n")
			alice.runCausal("submit")
			bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
			bob.WriteFile("New/own.txt", "own\n")
			bob.RunGit("add", "New")

			bob.runCausal("abort")

			require.Equal(t, "A  New/own.txt", bob.RunGit("status", "--porcelain"))
			require.Empty(t, bob.RunGit("stash", "list"))
		})
	}
}
