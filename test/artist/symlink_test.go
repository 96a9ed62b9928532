package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	outsidePath    = "../private.dat"
	outsideContent = "content outside the working copy"
)

// joinAfterSymlinkConflict returns a clone whose merge of branch feature leaves Shared/private.dat unmerged, while
// Shared becomes a symbolic link to the clone's parent directory.
func (s *studio) joinAfterSymlinkConflict() artist {
	const source = "Shared/private.dat"
	alice := s.join("alice", "a")
	alice.runCausal("lock", source, "first.dat", "second.dat")
	alice.CommitFile(".gitattributes", alice.ReadFile(".gitattributes")+"\n*.dat lockable\n")
	alice.CommitFile(source, "binary\x00")
	alice.RunGit("push")
	alice.RunGit("branch", "feature")
	for _, branch := range []string{"feature", "main"} {
		alice.RunGit("switch", branch)
		alice.RunGit("mv", source, "first.dat")
		if branch == "feature" {
			alice.Run("sh", "-c", "rm -rf Shared && ln -s .. Shared && git add Shared")
		}
		alice.CommitFile(notes, branch)
		alice.RunGit("push", "origin", branch)
	}
	alice.RunGit("mv", "first.dat", "second.dat")
	alice.RunGit("commit", "-m", "Move it again")
	alice.RunGit("push")
	alice.runCausal("unlock", "--all")
	bob := s.join("bob", "a")
	bob.WriteFile(outsidePath, outsideContent)
	return bob
}

func TestMergeDeletesNoFileBehindASymbolicLink(t *testing.T) {
	bob := newStudio(t).joinAfterSymlinkConflict()

	output, _ := bob.TryRun("git", "causal", "merge", "feature")

	require.Contains(t, output, "these text files have conflicts")
	bob.expectFile(outsidePath, outsideContent)
}

func TestRescueUploadsNoFileBehindASymbolicLink(t *testing.T) {
	bob := newStudio(t).joinAfterSymlinkConflict()
	bob.RunExpectingFailure("CONFLICT", "git", "merge", "origin/feature")

	bob.runCausal("rescue")

	require.NotEmpty(t, bob.RunGit("branch", "--list", "rescue/*"))
	require.NotContains(t, bob.RunGit("log", "--all", "--patch", "--text"), outsideContent)
	bob.expectFile(outsidePath, outsideContent)
}
